# Keeping the columns that a load's file lacks

**Problem.** A load replaced whole events. A nightly file without `revenue` therefore nulled that column in the events that the
feed had sent, and a sum went from 80 to 0 without a message. The rule is now that an event keeps its values in the columns that no
row of the file has, as they are at the load's commit. Every replica must get the same values, though each prepares the load at
another snapshot, and live events must not wait for the copying.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| Refuse a file that lacks a column of the events that it replaces | It rules out backfills, and the usual nightly file has other columns than the feed. |
| Store partial rows, and combine them in scans | Every query pays, and each kernel would need a second source for each column. |
| Combine the rows at the commit | Live events wait for as long as a second load would take. |
| Combine them while the load's runs are built | A commit between the preparation and the load's own would force a rebuild of those runs. |
| **Write each row that keeps a value again, in a *combined* run, before the commit** | Chosen. |

The load's own runs never change, and the commit masks the rows that have a combined row. The store queues each later commit for the
load, which then adds or masks only the combined rows of those events. The origin of a load's row is the index of its file's set of
columns, which takes no bytes if there is one set. Each staged row set records the columns of all its slices, even without a row of
them: otherwise partitions would disagree on a column that only the last row of a file has.

## Measured

CPU seconds of one node for a million wide events of 25 columns, in three rounds. It was the optimized development profile, on an
overloaded machine, so compare within a column.

| load | 1 | 2 | 3 |
|---|---|---|---|
| All columns, into a new dataset | 0.9 | 1.3 | 1.5 |
| The same file again: every event is replaced, and nothing is kept | 1.1 | 1.8 | 2.0 |
| The identity and one new column: every row is combined | 2.2 | 3.7 | 3.8 |
| That narrow file, into a new dataset | 0.4 | 0.4 | 0.5 |

A backfill thus costs twice a reload of all columns.

## What went wrong

- In a load of files with different columns, the nulls of a kept column overwrote loaded values of the same name. The store's
  model test found it.
- **Values became null if nodes restarted during a load,** in 13 of 300 seeds of the simulation's power loss, once its clients sent
  files that lacked columns. The first suspects were the queue of changes during a replay of the log, and the renumbering of properties.
  Both were right. The restart only made the client retry a part, whose slices are then stored under an alias of the attempt. A row set
  listed the addresses twice, for the rows and for the columns, and only the first list got the alias. A slice without recorded columns
  counted as having all, a default meant for earlier formats, so nothing failed. Columns are now stored by the slice's index, and earlier
  formats say explicitly that theirs are unknown.
