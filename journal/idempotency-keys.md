# Keys that are reused for other events

**Problem.** A batch, a load or a part that reused a key got the first commit's reply, and its events were silently lost.

| Option | Outcome |
|---|---|
| Include the content in the key | Other events would commit instead of failing, and a retry with changed rows would count twice. |
| Store a hash beside each key | A third more memory on the voters, and a migration of the checkpoint. |
| **Use 80 of the key's 128 bits as its name, 16 as a tag and 32 as a fingerprint** | Chosen. Stored keys have no tag, except one in 65,536, and match any content. |

A live batch is fingerprinted by its parsed events, as a sum, so a client may serialise a retry in another format or order. A load
must be recognised before it is parsed, so its fingerprint covers the bytes and the input options; standard input has none. A
part keeps its fingerprint in the high half of its attempt number. A reuse goes unnoticed once in 2^32 for a load, and
[once in 2^56](bugs/bug-reused-key-passes-with-equal-fingerprint.md) for a batch.
