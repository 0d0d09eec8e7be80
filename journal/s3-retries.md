# Where S3 requests are retried

**Problem.** A restore failed if a download was cut after 30 s, and every retry reused the signature of the first attempt.

| option | result |
|---|---|
| The retries of `object_store`, limited by time | As before. They count from the start of the transfer, and resend the signed request. |
| The same, limited by number, with signing in the HTTP layer | Not built. Enough retries for 30 s of throttling allow ten minutes of 20 s stalls. |
| Retry whole operations with `backon` | Chosen. Each attempt is signed anew, and the timeout counts from the first failure. |

A download resumes at its last byte, and progress restarts the timeout. An upload gets a client whose timeout follows its size,
since the library's read timeout also runs while the body is sent.
