# A test suite that runs

**The problem.** At a04605e, `checks/regressions` had 589 scripts behind a runner of its own. CI skipped 250 of them, and 13 accepted
any outcome. `.ci/run` took 26 minutes on 32 cores with cached builds, one step after another. Every time below is from a machine
that other builds shared, at load averages of 15 to 110.

## From scripts to pytest

| option | outcome |
|---|---|
| One pytest test that runs each script as a process | Not built. It keeps the runner's conventions and the copied helpers. |
| Rewrite the fault cases as simulations | Not done. Many have a simulated twin, but the simulation has no HTTP, system calls, `ENOSPC` or packet filter, so a twin is not as strict. No script was deleted for its twin. |
| Rewrite the syntax trees, and group them by subject | Chosen. It gave 69 modules, each test named for the expected behaviour. |

The conversion folded away the `--control` variants, which no run used, and made the variants behind other flags parameters. With the
executable of a04605e and four jobs, the scripts that CI ran gave 304 passes and 35 expected failures in about 10 minutes. The converted
tests gave the same, and one more pass for a new parameter, in 344 s. 117 of them share a node, which takes about 2 s to start.

An expected failure must fail by `pytest.fail`. Otherwise an `assert` of a broken set-up would pass for the bug.

Sixteen scripts only compared a time or a memory peak with a threshold, and became `benchmarks/measure_worst_cases.py`. The open bugs that are
races repeat their scenario five or ten times, which a fix must pass every time. They can still pass by chance, so only `.ci/run --all` runs them.

## CI

| finding | change |
|---|---|
| `rdkafka` enabled one more feature of `zstd-sys`, so the builds with and without Kafka shared no crate that depends on zstd. | A direct dependency enables it always. `cargo tree -f '{p} {f}'` now differs in one shared crate, the executable. |
| The regression tests had a release build of their own, but nearly all pass with the debug build at `opt-level = 1`. | The default run makes no release build. |
| Most skipped scripts wait for a timer. 22 of the first 132 took over 55 s. | They run in CI, marked `extended`, beside the Rust tests. |
| The longest Rust tests take 99, 87, 83 and 61 s. `cargo test` runs its executables in turn, so it takes at least the sum of their longest tests, about 6 minutes. | None. cargo-nextest would overlap them, but the regression tests take longer than that, and CI should run the README's command. |

## What went wrong

- Dividing the port range among the workers failed with 74 ports each: sockets in `TIME_WAIT` left no 15 consecutive ones. The tests now
  reserve a port by binding its UDP twin, as the Rust tests do.
- A child's `ru_maxrss` starts at its parent's. A pytest worker is far larger than a script was, so the test reads it through a small process.
- `attribution_of_bot_exceeds_ten_seconds` seemed to measure only speed. Without its timeout the query gets 413 after 29 s, so it stays a test.
- The variant `--wait-for-repair` had not been run since its bug was fixed, and waited for a status that the fix forbids.
- A test that accelerates the clock 1,000 times takes 50 s with a release build, and exceeded its 110 s with a debug build. Those tests stay `slow`.
- The history check, which no run had included, reported hundreds of violations after the change of event identity. All were errors of its
  new model: a slice's source includes its part and index, and the columns of a file are those of its whole part.
