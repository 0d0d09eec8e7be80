# Searching compressed dictionaries

**Problem.** On 60 million wide events, `url contains` took 402 CPU ms against ClickHouse's 301, and a regex 854 against 887.
Both decompressed every entry of the dictionary: 4.5 million URLs, 204 MB of FSST codes, 520 MB of text.

**Roofline.** One core streams about 10 GB/s, so reading the codes takes 20 ms. Testing and counting 4.6 million rows takes
about 25 more. Anything that writes the text first is several times above that.

**Design.** The pattern's lazy DFA is composed with the symbol table of each run into a table of at most 256 states by 256 codes.
`contains` is the regex of a literal. A terminator leads to one of three copies of the start state (rejected, accepted, unknown),
so a page is one stream, and the outcomes are found afterwards by comparing vectors of states. Strings that need a state
beyond the table, or a Unicode word boundary next to other text than ASCII, end as unknown and are decompressed and tested.

One look-up has a latency of six cycles, so ten lanes run side by side. Each starts from a guessed state, and is then rerun from its
real one until the two runs agree. That needs no offsets of strings, and the constant stride frees the registers.

CPU ms on 12 million events, 4 or 8 threads, on an oversubscribed machine. Runs of one executable differ by up to 30%.

| Step | `contains` | Regex |
|---|---|---|
| Decompress 128 strings, then `memmem` or one regex call per string | 65 | 158 |
| The automaton in ten lanes | 45 | 51 |
| States kept as `usize`, which saves one of five instructions per code (a quieter run) | 33 | 35 |
| Drop repeats of *neutral* codes with AVX-512, two alternating pairs | 42, 40 to 32, 27 | 53, 45 to 55, 46 |
| `compare.py` at 12 million events: before; ClickHouse beside it | 50; 58 | 119; 143 |
| The same after | 24; 55 | 32; 133 |

At 44 million events the two queries take 68 and 115 ms.

Neutral codes are those that only end a partial match. They do nothing for this regex, whose class of digits touches most
symbols of the click ids.

**The second shape found a larger fault.** With 40 event types and 4 million titles in Japanese, Russian and German, the
automaton gained nothing at first: 1,340 ms before and 1,372 after. The choice between testing the listed entries and testing all
looked at one section, and each section alone was small enough. The budget is now per run, and a compressed entry counts 16
times. With `simdutf8` for the strings that are still decompressed:

| Condition on the titles | Before | After |
|---|---|---|
| `contains` a word | 1,340 | 101 |
| `(?i)^КА.*靴$` | 1,332 | 71 |
| `\w{7} \w{7} \d\|üü` | 1,627 | 237 |
| `\bab\b`, for which most strings are unknown | 1,296 | 338 |

**Rejected on paper.** A prefilter on codes that every match must contain gains nothing where many strings match: 60% of the URLs
are candidates for the regex. N-gram filters per page fail for the same reason, and cost load time.

**Wrong guess.** A table of fixed size, 128 KB, avoided a bounds check but broke the memory budget of small queries. It now has only its
states.

**Left.** Dictionaries of UUIDs are spelled and tested one by one, at 50 ns each. A condition evaluates the whole dictionary even if
the query's time range has few of its rows.
