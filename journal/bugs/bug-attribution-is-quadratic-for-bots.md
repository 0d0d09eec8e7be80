# Attribution took quadratic time on a bot

**Found by** reading the code behind [the scan that outlived its timeout](bug-timed-out-scan-keeps-running.md).

**Symptom.** Last touch for a bot with ten million events of 200 types, of which four million convert and all are touches, took 87
s.

**Cause.** The search for each conversion visited every piece of the touches, and a bot has pieces in proportion to its events.

**Fix.** `NearbyTouches` narrows the pieces for 1,024 and then for 32 conversions, and conversions of one timestamp share a
search. The same query took 4.3 s. Both times are of development builds on a busy machine.

**Cost.** None known. One thread still scans a bot, and each batch of 870,000 conversions reads a lookback of touches again, which
bounds the memory (`attribution_of_bot_exceeds_ten_seconds`).

**Test.** `a_lookup_visits_only_the_pieces_near_its_conversion`; `crates/engine/tests/conformance/bot_budget.rs` compares the
answers with the reference.
