# A live event made the commit of a bot's load quadratic

**Found by** an independent model test of the reload check. With 600,000 stored and 600,000 loaded events of one user and timestamp, a date property and no ids, any live
event during the load took its commit from 0.1 to 20 CPU seconds.

**Cause.** A replica reads all stored events of a key again for each batch of the load, and compared them all.

**Partial fix.** [A filter](bug-reload-check-fetches-all-events-of-bot.md) precedes the comparison, and that commit takes 2.8 s. The reading is still quadratic:
2.4 million rows on each side take 40 s (development build). One filter for all batches of a key would be linear, and was not attempted.

**Tests.** `live_event_makes_load_of_bot_quadratic`; `live_event_slows_commit_of_large_bot` is expected to fail.
