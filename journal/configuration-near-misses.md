# Near misses in the configuration file

## Problem

`rack = "Rack1"` or `"rack1 "` beside `"rack1"` was valid, and `cluster check` promised that a rack's failure costs 4 disks where it cost 8.
Rights on the bucket `"Masters"`, which cannot exist, were accepted silently. A no-break space gave "missing opening quote" on a line
that looked valid, and the excerpt trimmed the character away.

## Options

| Option | Verdict |
|---|---|
| Normalize the values while loading | Racks decide the sets, which are stored. An existing cluster would compute another map and refuse its disks |
| Refuse them while loading | A node of an existing cluster would fail in the middle of a rolling upgrade. A stored rack cannot even be corrected |
| Only warn | A warning scrolls by, and a rack is fixed one command later |
| Load them, and refuse them in `check`, `init`, `format` and `expand` | Chosen. A node logs them and starts |

`check` also runs in `systemctl reload`, so it must pass on a cluster whose misspelled rack is stored. It accepts a rack once a disk's label or
the running cluster has the node. The printed tolerance counts all spellings as one rack, which can only understate it.

Two rack names are one spelling if they differ only in case, accents, separators, leading zeros, invisible characters or look-alike letters
(Unicode's confusable skeletons). Two details were needed: the skeleton maps `1` to `l`, so it is applied only outside ASCII, and a separator between
numbers must stay, or `r1-11` would equal `r11-1`. Hosts are compared only as DNS compares them, since `store-1` and `store1` can be two machines.

An object key can be any text, so a doubtful key prefix only gets a warning.

A syntax error now names the first unusual character of its line by code point, and the excerpt escapes it. We do not accept no-break spaces as
white space: TOML forbids them, and other tools read the file too.

## Left

- Real typos, such as `rakc1`, look like any other new rack.
- Added nodes whose racks are edited by hand after `cluster expand` join with only a log line, unless the operator runs `check`.
