# A large download over HTTP/1.0 was refused

**Found by** a model review of [the fix](bug-failed-export-looks-complete-over-http-1-0.md) that caused it. Behind a default nginx, an
export of 39 MB got 413 from a node with 512 MiB.

**Cause.** The response was buffered in memory to learn its length.

**Fix.** What exceeds the memory budget continues in a file without a name, like the copy of an S3 object. All such files take at
most a quarter of the free space. Running the export twice, first to count its bytes, would need no space, but nothing guarantees
that two runs encode the same bytes.

**Cost.** The disk space until the download ends. A client that reads nothing for 30 minutes loses it.

**Tests.** `large_http_1_0_download_is_refused` and `a_body_continues_in_a_file_within_a_quarter_of_the_disk`. The older unit test
now runs with a full disk, with the same assertions. It caught a first version that answered 413 where a retry would succeed.
