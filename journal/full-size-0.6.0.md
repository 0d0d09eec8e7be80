# Where the time goes: 0.6.0 on 300 machines

## The questions

[The new balancing](straggler-relief.md), the shared connections and the relays of scans have run on at most 48 machines. Only 300 can show these:

1. Which rate does the evening hold, and how far is the last machine behind the 90%? The tail grows with the number of machines.
2. Does the catalog keep its leader beside 4.5 million live events a second, and does a new leader keep all running nodes?
3. Does the smaller headroom of `--memory-limit 4GB` lose machines?
4. Do queries fail through a night, a repair and a paused zone, as they did [on 48](time-on-48-machines.md)?
