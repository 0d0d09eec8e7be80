# One secret for tokens and TLS

**Problem.** A node gets one file (`--secret-file`) and a client one variable (`USERSEQ_TOKEN`). From those, nodes must
authenticate each other, clients must authenticate the cluster, and tokens must carry roles. Thousands of nodes start
at once, so nothing may need a certificate service or a catalog round trip.

| Option | Outcome |
|---|---|
| Operator-supplied certificates | Rejected: three more files per node, and a trust store on every client. |
| The secret file holds a generated authority key | Rejected: a file of random bytes from another tool would not work. |
| Derive an Ed25519 authority from the secret | Rejected: the simplest derivation, but browsers do not accept such certificates. |
| Tokens stored in the catalog | Rejected: they could be revoked, but `cluster init` and `override-quorum` must work without a catalog. |
| **Derive a P-256 authority and an HMAC key; put the authority's certificate in the token** | Chosen. Tokens are about 650 characters. |

These were judged on paper; the cost of TLS was not measured here. The price of the choice is that changing the secret
needs a restart of the whole cluster.

**Revocation.** Tokens are made without the cluster, so it can list only those that it refuses. Judged on paper:

| Option | Outcome |
|---|---|
| A random id in each token | Rejected: existing tokens have none, and an operator who has lost the token has lost its id. |
| A name and an issue time, so that a name can be used again | Rejected: it trusts the clock of the machine that made the token. |
| A file of names on each node | Rejected: one missed node keeps accepting the token. |
| **Revoked names in the catalog, for good** | Chosen. The audit log already shows the name. |

A node that has not read the catalog since its start cannot know the list, so it accepts tokens only on the routes that
must work without a catalog. A node that is cut off keeps its last list, because queries must continue without a quorum.

Since 0.4.0 it keeps that list for only 15 s. Three ways to narrow that outage were considered, and none was built:

| Option | Outcome |
|---|---|
| Go on while the voters that answer intersect every majority | Safe, but those are nearly always a quorum. It would help only while a restarted voter awaits a dead one. |
| Go on while a majority of all nodes answers, and acknowledge a revocation only once a majority has it | Safe, and it helps a large cluster that has lost its voters. Every node would have to poll half of the cluster. |
| Go on for reads, or for longer | Rejected: a zone that is cut off stores everything and cannot tell that from a lost quorum. It would serve a revoked token all data. |

**Found by running real processes.** A node with the wrong secret, or none, reported "run `cluster init` once", which
invites an operator to found a second cluster. It now lists the failure of each seed instead. A client with a token for
another cluster reported only a TLS library error, and now names the token.
