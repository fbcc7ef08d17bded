# Charges that are blind to private code

## The problem

Only work on readable files was charged, but plans chose which of those to visit, from sizes that counted everyone's. We had
thought that this took tens of thousands of private files to show. It took one. With no token and `timeout_ms: 1`, a term repeated 250 times made
each visit cost 250 times as much. Then `exact` and `budget` said whether a private file had a guessed repository, path or word, 10 times of 10.

The test of this allowed 10% between the two charges, and had failed once. We couldn't make it fail again in 440 runs. But its charges did vary from run to run, in the tests of locations and in DFA states, and one pair was 5% apart. It now wants them equal.

Reading the code for every way in which a charge could move gave seven:

| What moved | Because of |
|---|---|
| Going by content or by location | Sizes of lists |
| False candidates | The eight rarest lists were used, a refinement only above eight candidates, and other grams in a small segment |
| The key at which a file was read, and so where a budget stopped | Which passes and partitions there were |
| Tests of locations | How a blob's events lay in runs |
| DFA states | Private paths had built them already |
| Disk reads | What shared a page |
| The estimate of the rest | It extrapolated over segments' blocks |

## Options

| Option | Why not |
|---|---|
| Plan from public sizes alone | It mends the first row only, and serves someone with private code badly |
| Charge only for hits | A weak regex that finds nothing would never be refused |
| Charge for a block if its text holds the plan's literals | A literal whose grams are all common reads hundreds of megabytes, and would be free |
| **Make the index's answer depend on the block alone, and charge an audit** | Chosen |

The first three were reasoned about, and not built.

## The design

- **A block is a candidate if it has all of the query's slots,** in every segment. All lists are intersected, and the refinement always is.
  A small segment's signatures hold slots, where they held 5-grams, and a block that they admit is checked against its exact slots.
- **Each candidate file has a due key,** from its readable locations and the lists of the classes. Every plan meets it by then. There it is **audited:**
  its terms are settled in a fixed order, with DFAs that only audits use. That and the hits are charged. Ranking, and whatever a plan does to find candidates, aren't.
- **The index of paths mixes private and public ones,** so a path regex is audited wherever the path itself holds its plan's literals. It has no refinement.
- **A budget stops a scan only at a readable file.** The clock may stop it anywhere, so the cursor then keeps one byte of the id.
- **The rest is estimated from the first 256 candidates by id.** A count goes in order of id too.
- **A hint samples a large scope by id,** and not in the order of the runs.
- **Disk reads are charged by a rule,** where [the text that the caller can read](bugs/private-size-changes-an-answer.md) outgrows a process's memory.

## How we know

`TestWhatTheCallerCannotReadChangesNothing` plays a random history, adds private copies, and builds new shards from only what a caller can read.
Every field of every page and count must be equal in the two, charges included. It fails for each of its 12 seeds on the earlier code, and found two faults in this design:

- The lists of definitions also hold what a private copy defines in another language, so they can't alone say when a file is due.
  We first left their classes out of the due key. Then `/super.*setUp/` read for 50 ms uncharged, in files that only seemed to define `setUp`. Now a copy with several grammars is judged by one.
- A walk through a blob's many locations asked the index half way, and kept what it had accepted before.

The first estimate kept only the sampled files that lay after the stop. Both go by id, so it was 75% too low.

## What remains

- Uncharged work takes time, so private code could change `took_ms`, and whether a deadline was reached. [Sights](sights.md) came of that.
- Only the deadline bounds the tests of paths for a bare term, a literal or an extension, and the test of a phrase. [A first round ends early](fair-refusals.md) if those are long.
