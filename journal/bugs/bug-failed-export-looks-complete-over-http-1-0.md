# A failed export looked complete over HTTP/1.0

**Found by** an independent model test of the core.

**How it showed.** Behind nginx with a plain `proxy_pass`, which speaks HTTP/1.0, a node was killed during a CSV export. `curl -f`
exited with 0 and had 29,441 of 1,200,001 lines.

**Cause.** A client tells an incomplete download by its missing last chunk. HTTP/1.0 has no chunks, so the end of the connection
ends the body.

**Fix.** One middleware buffers any body of unknown length for such a request, and sends it with `Content-Length`. That covers
exports, table exports and flat results. A reset in place of an orderly close would not cover a killed node, and refusing the
protocol would break every download behind a default nginx.

**Cost.** Such a download starts only once it is complete, and a large one [takes disk space](bug-large-http-1-0-download-is-refused.md).

**Regression.** An independent model test of the fix showed that a client which stopped reading kept that budget
(`stalled_http_1_0_download_blocks_others`). Its download is now aborted after 30 s.

**Tests.** `failed_export_looks_complete_over_http_1_0` and `a_body_is_buffered_whole_and_within_the_budget`. The script's export had
48 MB, which its 400 MB nodes now refuse, so the nodes have 1 GB; it no longer accepts a refusal.
