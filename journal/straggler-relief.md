# Relieving slow machines within seconds

## The question for separate machines

Local nodes are slowed by signals, share one disk and have a ninth of production's data. On 48 one-core machines at production's density and memory, whose speeds change by themselves:

1. Do shares that follow queues, and takeovers of any part of a share, each shorten the tail, with the same data and queries?
2. Do moving shares stay in the cache through a night, a paused zone and a repair?

48 is the smallest size with two levels of the query tree, 16 peers per node and several slow machines at a time.
