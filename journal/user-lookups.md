# The users behind a number

## Problem

The workbench must list users behind any number of any analysis, page through the timeline of a bot with 10 million
events, and list the heaviest users. The analyses keep only counters, and their options were still being added.

## Options for samples

| Option | Outcome |
|---|---|
| Keep sample ids beside every counter | Not built: every scan loop and every partial would pay, for numbers that nobody clicks. |
| A predicate per analysis ("does this user reach step k?") | Not built: a second definition of each analysis, which can disagree with the first. |
| Rerun the unchanged scanner on a unit, and bisect its users while the number is positive | Chosen. |

The number is named by row selectors and a JSON pointer into the result's own JSON. Frequency, time to convert and
attribution by period were written at the same time and needed no sampling code. Only Markov needed a refusal, because its
credit is not a sum over users. Ranking by user hash makes the sample independent of the partitioning, and lets a node skip
every unit above the hashes it has found.

## A wrong guess

I expected the bisection to cost about two scans of a few units. That held without a breakdown. With 5,000 groups, each
probe built, sorted and serialised the rows of all groups in order to read one. Dropping the other groups before the
rows are built (`keep_selected_groups`) was the only change between these columns.

CPU in ms for 50 users; 40 million events, debug build, shared machine (load 60 to 100). Each figure is the median of
three runs. The old binary ran three times and the new one twice, partly alternating.

| Sample | The query itself | All groups | Selected groups |
|---|---|---|---|
| Funnel, no breakdown | 9 to 12 | 8, 9, 8 | 9, 11 |
| Funnel by campaign, largest group | 140 to 170 | 1,001, 938, 895 | 246, 260 |
| The same, group 1,000 | | 5,726, 4,424, 5,015 | 994, 954 |
| The same, smallest group | | 4,494, 3,958, 4,562 | 1,181, 1,218 |
| Count by campaign and day, smallest cell | 470 to 590 | 10,168, 10,315, 10,007 | 2,244, 2,327 |
| Linear attribution, largest group | 180 to 290 | 1,249, 989, 928 | 662, 503 |

A rare cell still costs up to 8 times its query. I did not profile the rest; each probe still clones and finishes a
scanner with counters for all groups. It answers one click in about half a second here, so I stopped.

## Timelines

A cursor (timestamp and position among ties) allows only "next" and "previous". An offset allows any page, and is as cheap
if the page is found by a binary search over time that counts events, since an unfiltered count is two searches per piece.
Pages at offsets 0, 5,000,000 and 9,999,900 of the bot all cost 0.5 to 0.9 ms of CPU. With a condition, counting reads the
column: 27 to 35 ms. The events that share the page's first timestamp are skipped one by one.

The lookups are query types rather than endpoints, so they inherit snapshots, failover, cancellation, tokens and the audit
log. The price is that a timeline is scattered to every node, though only one has the user.

## Saved queries

Sharing them through the catalog would add a replicated record type, a quota and a rule for who may overwrite whose, with
a `read` token writing to the Raft log. A link already holds the whole query, so saved queries stay in the browser.
