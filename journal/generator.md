# Generating billions of events without state

Benchmarks generate on many machines, and the reference has to replay the same events user by user. So every part and
live batch must follow from the seed and its index, with no table per user.

- **User sizes.** Independent log-normal draws do not add up to the requested count, and the live feed could pick users in
  proportion to activity only by rejection. Instead users are ranked by activity and the distribution's Lorenz curve
  (1,025 points) gives the events before each. Differences are exact sizes, and the inverse draws a live user. Shards take
  every n-th rank, which balances them.
- **Event ids** are a permutation of the event index. Consecutive ids within a user would have flattered the storage
  format.
- **Behaviour** is a Markov chain within sessions, so that clicks follow impressions of their campaign. On one part of a
  20-million-event dataset the impression, click, purchase funnel has 1,450, 1,118 and 338 users.
- **Portability.** The random source is written out and `exp` comes from `libm`, so neither a library release nor a
  platform changes a dataset.

On one core of a shared machine, with page faults excluded, a history event takes 66 ns (172 with UUIDs) and a live event
226 ns (306).

Two things are unlike production. History parts are grouped by user and not in arrival order, so load speed should be
measured on other files too. Live events are independent of each other, so the feed has no sessions.
