# Long filters of exports got a bare 414, and long lists of `erase_users` 413

**Found by** a tester.

**Cause.** An export had its filter in the URL, of which the HTTP library takes 64 KiB. Python sent all ids in one body of at most
1 MiB, which 10,000 ids of 128 bytes exceed.

**Fix.** `POST D/export` also takes `events` and `columns` in its body, and both clients send long ones there. `erase_users` makes several
commits, as `erase` does. A larger body would not have sufficed, since the released command accepts 1 MiB of ids.

**Test.** `python_client/test_large_requests.py`.
