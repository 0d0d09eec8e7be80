# Concurrent saves of audiences got a node killed

**Found by** an independent test of the limits.

**How it showed.** Twelve saves of 1.2 million users took a node with a limit of 500 MB past 1 GB. One sufficed with ids of 1,024 bytes.

**Cause.** Pages and slices were sized in users, not bytes, and nothing reserved their memory.

**Fix.** A save first reads about 4,096 users. From their bytes it sizes its pages, rounds and slices, and waits for that memory in a budget of a
quarter of the limit.

**Cost.** One more small scan for each save. Under a small limit, two large audiences are saved at a time, in more slices.

**Tests.** `resources/test_audience_saves_exceed_memory.py`.
