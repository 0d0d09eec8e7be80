# Services below HTTP

## Problem

Authorization, upload budgets, parsing, the retries after a change of the schema and the audit of queries lived in axum
handlers. A second client protocol would have had to copy them, and the simulation called `Node` with ready batches, so
none of that code had ever met a simulated fault.

## Options

Only the last was built; the others were rejected by reading the code.

| option | why not |
|---|---|
| Let other front ends and the simulation send HTTP requests to the router in process | Every result is encoded and decoded again, and the middleware reads the system clock and needs a connection. |
| Move the logic into `Node` | `cluster` would know tokens and the wire types of `api`, and its own internal calls would sit beside authorized ones. |
| A crate between `cluster` and `server` | Chosen. It shares the `clippy.toml` of `cluster`, which forbids the system clock, threads and files. |

`server/src/http` went from 4,868 lines to 3,079, and `service` began with 1,987. The same change deleted the lookups of
second readings and the per-write records of columns, so the two numbers are not a pure move. Speed was not measured.

## Decisions

- **A body is a stream (`Upload`), not bytes.** With bytes, a caller without the role `write` would fill the upload
  budget before its refusal. Its media type stays a string, so that 403 precedes 400.
- **`Principal` is the former `Claims`, and lives in `model`.** The admission queue in `cluster` needs it. Queries of
  different principals still share an execution, so a restriction that changes answers must join the sharing key.
- **The secret stays in `server`.** The service gets a function that verifies a signature, so the simulation links no TLS.
- **A `SnapshotReader` pins nothing.** A pin needs a quorum and a multicast, and delays erasures. The catalog's retention
  already keeps a snapshot for over a minute.
- **Reports, membership and the reading of S3 objects stay in `server`.** They need secure randomness or the network, and
  no second protocol uses them.

## A batch's key is bound to its bytes

It was bound to a fingerprint of the parsed events, which changes with the schema. Recognizing a retry took two further
hashes and several readings under earlier schemas and options. A hash of the decompressed body depends on no schema.
The catalog stores only the sequence, so a retry that no longer parses is read with every property as a `string`, to count
its rows. The cost: the same events in another order or format get 409.

## Downloads over HTTP/1.0 are refused

That protocol cannot mark the end of a body of unknown length, so a cut download looks complete. Buffering it took 245
lines, a budget of its own, and files that a purge had to account for. A streamed response is now refused, with the nginx
setting that avoids it.

## The Python producer numbers its events

It used to invent an `event_id`, which no nightly file has. Sending no id at all was the first plan, and is wrong: after a
lost reply, the events of a `DeliveryError` are sent again in other batches, and would count twice. The producer therefore
writes `_generated_id`, a random source and a counter. That is no real id, so declared keys and the overlap check apply.
