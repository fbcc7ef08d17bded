# Journal

Each entry is one design decision: the problem, the options and their numbers, and what went wrong.
Bugs have [an index of their own](bugs/README.md).

## Ten to read first

1. [snapshot-protocol](snapshot-protocol.md): one epoch stands for every commit.
2. [index-layout](index-layout.md): postings point to blocks.
3. [planner](planner.md): a regex becomes required substrings.
4. [ranked-scan](ranked-scan.md): a page stops early, in one order.
5. [sights](sights.md): a search's time tells nothing of private code.
6. [dead-files](dead-files.md): a deleted file costs a search nothing.
7. [owners-of-ranges](owners-of-ranges.md): one search reaches 1,000 processes.
8. [bundles-and-group-commit](bundles-and-group-commit.md): a push becomes durable.
9. [one-measure-of-cost](one-measure-of-cost.md): all work is counted and shared.
10. [history-has-an-identity](history-has-an-identity.md): no old disk passes for a current one.

## Decisions that hold

A row says so if a later decision has changed part of it. [Superseded decisions](#superseded-decisions) and [records of runs and reviews](#records) follow.

### Consistency

| Entry | Decides |
|---|---|
| [doubt-never-deletes](doubt-never-deletes.md) | Doubt never deletes |
| [snapshot-protocol](snapshot-protocol.md) | How one epoch stands for every repository's commit |
| [new-readers](new-readers.md) | What someone who is given access may see of the past |
| [rights-in-time](rights-in-time.md) | When an embargo, a push and a session are judged, and how an export outlasts a leader |
| [refs-in-the-catalog](refs-in-the-catalog.md) | Why a branch or tag is a hidden repository, and how `ref:` is resolved |
| [history](history.md) | Why a history is a hidden repository of patches, how a rewrite withholds it, and what it costs other searches |
| [watches](watches.md) | Why a watch is a saved query that runs when it is read, how a page comes in order of arrival, and when a feed ends |
| [a-patch-arrives-once](a-patch-arrives-once.md) | How a patch keeps its event through pulls, rewrites and parts, and how stored histories are put right |
| [groups-of-repositories](groups-of-repositories.md) | How globs, subgroups and topics become sets of ids without passing a hidden name |
| [searching-refs](searching-refs.md) | How shards keep branches and tags out of ordinary searches, and why a ref search is an ordinary scan |
| [abandoned-writes](abandoned-writes.md) | How a write that was given up on is kept from undoing a later one |
| [catalog-proves-itself](catalog-proves-itself.md) | How the catalog knows that its database has no hole |
| [rosters](rosters.md) | How a large team changes at once, in short entries |
| [order-of-writes-and-reads](order-of-writes-and-reads.md) | Why the lease went again, and how an abandoned write is kept from landing late |
| [witnesses](witnesses.md) | How a search begins while etcd can neither write nor elect |
| [provisional-begin](provisional-begin.md) | How shards are asked before the witnesses have answered |
| [etcd-rejoin](etcd-rejoin.md) | How an etcd member returns when its disk can't be trusted |
| [recovery](recovery.md) | How a cluster outlives etcd, knows that a store is its own, and is backed up. **Partly superseded by [what-proves-a-store](what-proves-a-store.md)** |
| [following-backups](following-backups.md) | How a backup pins its state, divides its copying, and follows the cluster |
| [a-recovery-decides-once](a-recovery-decides-once.md) | How a recovery gathers every disk, and decides once |
| [history-has-an-identity](history-has-an-identity.md) | How a process proves its history, why silence proves nothing, and how recoveries are tested at random |
| [store-has-an-identity](store-has-an-identity.md) | How a process proves that its object store is the cluster's. **Partly superseded by [what-proves-a-store](what-proves-a-store.md)** |
| [what-proves-a-store](what-proves-a-store.md) | Why a clean stop proves nothing, and why a copy is listed in full |
| [catalog-at-full-size](catalog-at-full-size.md) | What the catalog needed for 40 M repositories |
| [catalog-packages](catalog-packages.md) | How the catalog is cut into packages that own their tables |
| [lists-in-scope](lists-in-scope.md) | Why shards get only the reader lists in a query's scope |
| [catalog-with-age](catalog-with-age.md) | How teams, late pages, ids and horizons stay bounded |
| [old-formats](old-formats.md) | How the log of every release still folds, with no version branch in today's rules |
| [restarting-in-batches](restarting-in-batches.md) | Which hosts may stop together, how a restart knows that they are back, and how twins index again only once |
| [holding-moves](holding-moves.md) | How the leader learns of a restart's batch, and which drops it holds |
| [what-a-connection-proves](what-a-connection-proves.md) | How a process knows which process and which history it has reached, and tells a drill from a rollback |
| [a-second-fault-in-etcd](a-second-fault-in-etcd.md) | Five members, and what three can and can't outlast |
| [rolling-upgrades](rolling-upgrades.md) | How two releases run side by side, and how data that is too new is told from damage |
| [moving-a-cluster](moving-a-cluster.md) | How `spur up` moves to several machines with its tokens, and the log to another etcd |

### The index

| Entry | Decides |
|---|---|
| [index-layout](index-layout.md) | Which grams are indexed, and what a posting points to |
| [block-compression](block-compression.md) | How 2 KB blocks of text are compressed |
| [locations](locations.md) | How a shard knows where a blob is, and who may read it there |
| [locations-on-disk](locations-on-disk.md) | How locations are read through the cache and merged in little memory, and what is still in memory |
| [ranked-scan](ranked-scan.md) | How a page stops early and keeps one order |
| [stages-of-a-scan](stages-of-a-scan.md) | How a scan is divided, how it finds a caller's own files, and why audits stay |
| [ranking](ranking.md) | How the defining file comes first, and what a page pays for that |
| [what-people-type](what-people-type.md) | Qualified names, words, real lines of logs and the best lines, and why a page of several words got dearer |
| [definitions](definitions.md) | How definitions are found with nothing to install |
| [editions](editions.md) | How definitions change while the last release serves |
| [index-boundaries](index-boundaries.md) | How the scan, the shard, the segment and the replica are cut into parts |
| [calls-on-a-full-shard](calls-on-a-full-shard.md) | What made a full shard's calls dear: scopes, and masks that colleagues didn't share |
| [waits-for-the-disk](waits-for-the-disk.md) | Why a full shard's costliest searches are so, and how they came to wait less for the disk |
| [kept-masks](kept-masks.md) | Why masks are kept for readers of many private files |
| [late-tiers](late-tiers.md) | How `is:fork` and `is:test` start at their own tiers |
| [following-names](following-names.md) | How a click finds its definition with no compiler and no new index |
| [lists-in-batches](lists-in-batches.md) | How a request intersects posting lists, and how many it uses |
| [larger-than-memory](larger-than-memory.md) | How a full-size shard reads little from disk: its cache, mapping, capped segments and cut-offs |
| [four-shards](four-shards.md) | What asking a machine's four shards together already gains, for people and for agents |
| [checked-reads](checked-reads.md) | How a shard checks every byte that it uses, and what that costs |
| [upkeep](upkeep.md) | How uploads, collection and checkpoints follow pushes, and what a simulated year found |
| [steady-state](steady-state.md) | Short entries in the catalog, a log floor that moves, and fewer objects through many gateways |
| [auditing-what-died](auditing-what-died.md) | How a shard finds its dead content without looking up every blob |
| [pacing-upkeep](pacing-upkeep.md) | How checkpoints, restores and deletes yield to pushes and searches, and why the log has no bound |
| [shard-merges](shard-merges.md) | When a shard indexes and merges |
| [cost-of-indexing](cost-of-indexing.md) | Where indexing's time goes, what made it quicker, and what didn't |
| [small-shards](small-shards.md) | What a search costs in a small shard |
| [one-measure-of-cost](one-measure-of-cost.md) | How work is counted, shared among callers and refused |
| [fair-refusals](fair-refusals.md) | What a search must have done before it is refused |
| [shard-summaries](shard-summaries.md) | Why a shard rules itself out by its lists of names, and not by Bloom filters |
| [cost-of-a-search](cost-of-a-search.md) | What an unscoped search costs, and what keeps alternations, `a.*b` and floods from their goals |
| [cheap-refusals](cheap-refusals.md) | Why one hit forbids a refusal, so that an eighth of the shards can decide it |
| [start-of-a-flood](start-of-a-flood.md) | Why a flood's first requests delayed others, and how they lose their priority |
| [priority-for-brief-requests](priority-for-brief-requests.md) | How floods, long searches and indexing give way to ordinary searches. **Partly superseded by [pressure](pressure.md)** |
| [pressure](pressure.md) | How a crowd of flooders is told from light users, and what yielding and very long lines cost |
| [cost-of-a-shard-process](cost-of-a-shard-process.md) | What a shard process spends on calls, small pushes and being idle, and why tiny shards still fill a machine. **Partly superseded by [tiny-shards](tiny-shards.md)** |
| [short-segments](short-segments.md) | What a call costs on four shards of 22 MB, and why it fell by only a sixth |
| [tiny-shards](tiny-shards.md) | How a search rules tiny shards out, how often they merge, and when narrower searches share packets |
| [one-full-machine](one-full-machine.md) | Where a search waits when 64 shard processes fill one machine, and what didn't shorten that |
| [quiet-shards](quiet-shards.md) | Upkeep in short steps, and few collections, in a busy shard process |
| [charges-blind-to-private-code](charges-blind-to-private-code.md) | How every plan comes to the same charge, so that none tells of private code |
| [dead-files](dead-files.md) | Why deletions slowed a shard to a stop, and the index of paths that ends it |
| [ordering-lists](ordering-lists.md) | How lists are ordered without sampling each, and what else made a full shard quicker or didn't |
| [slowest-queries](slowest-queries.md) | What the slowest queries of a full shard spent their time on, and what each change gained |
| [false-candidates-of-literals](false-candidates-of-literals.md) | Why a rare name made of common words is costly, how a literal's lists are chosen, and what another format would gain |
| [beyond-the-engine](beyond-the-engine.md) | What a full replica's process spends beyond its engine, and why short reads keep their threads |
| [sights](sights.md) | How a search's time is kept from telling of private code. **Partly superseded by [dead-files](dead-files.md)** |

### Queries

| Entry | Decides |
|---|---|
| [dates](dates.md) | Where a location keeps its date, how git gives it, and how a search sorts by it |
| [trying-a-message](trying-a-message.md) | Why a pasted message's suggestion is tried, and how its source is found if that fails |
| [sure-needs-proof](sure-needs-proof.md) | What a click must prove to be sure, and how that compares with compilers. **Partly superseded by [sure-only-in-go](sure-only-in-go.md)** |
| [sure-only-in-go](sure-only-in-go.md) | Why `sure` is said only in Go |
| [uses](uses.md) | How `uses:` and outlines come from the lexer alone, and how they compare with real parsers |
| [query-syntax](query-syntax.md) | How syntax is told from pasted code |
| [query-advice](query-advice.md) | What a mistaken query is told, and how a literal matches both Unicode forms |
| [planner](planner.md) | How a regex becomes required substrings |
| [refined-plans](refined-plans.md) | How a plan keeps words, gaps, capitals, shapes and long runs |
| [filters-in-lists](filters-in-lists.md) | How `lang:`, extensions and `repo:` narrow the posting lists |
| [matcher](matcher.md) | How candidates are verified |
| [planning-and-matching](planning-and-matching.md) | A benchmark of one call, less planning for each, a DFA in lanes, and the floor in reads |
| [linguist](linguist.md) | How files are classified |
| [classes](classes.md) | Where attributes live, what `lang:` finds, and how an empty answer knows of files that aren't text |

### A search across the cluster

| Entry | Decides |
|---|---|
| [missing-or-late](missing-or-late.md) | When a shard that hasn't answered is called missing, and when the gateway has run out of time |
| [judging-a-peer](judging-a-peer.md) | One state machine says whether a shard process is asked, detoured to, late or missing |
| [giving-a-process-up](giving-a-process-up.md) | Why a gateway asks the others before it calls a process gone, and how it finds a detour |
| [direct-calls](direct-calls.md) | How a search and the log reach every shard process, and what the peak on 190 machines showed. **Partly superseded by [owners-of-ranges](owners-of-ranges.md)** |
| [width-benchmark](width-benchmark.md) | How one machine collapses as 1,000 processes did |
| [owners-of-ranges](owners-of-ranges.md) | How gateways share a wide search's packets, and what each step gained |
| [waits-of-a-wide-search](waits-of-a-wide-search.md) | Where a wide search's time goes, and what earlier hedges and races gained |
| [stuttering-gateways](stuttering-gateways.md) | What caused the slow spells on real machines, and how such an owner loses its range |
| [simulated-machines](simulated-machines.md) | How one machine shows the tail, the overload and the lost zone of the full width |
| [relays-or-owners](relays-or-owners.md) | Two kinds of relay against owners, and why owners stay |
| [serial-steps-of-a-search](serial-steps-of-a-search.md) | Which of a wide search's waits were removed, and which remain |
| [one-state-of-the-load](one-state-of-the-load.md) | How every limit came to follow one state, refusals at once, a hundred gateways, and what the bound on an import costs |
| [one-overload-controller](one-overload-controller.md) | How one limit on searches in flight replaced the throttles and the ramp, and what each old controller was worth |
| [the-deep-cluster](the-deep-cluster.md) | How a few full shards stand for a part of 2,000, why their import was dear, and how three runs measured up |
| [full-shards](full-shards.md) | How a few full shard machines collapsed a wide cluster, and what refuses the excess now |
| [finding-the-leader](finding-the-leader.md) | Why late writes leave the follower catalogs alone |
| [layout](layout.md) | Who relayed for whom in 8a4a678, how repairs keep a shape, and why restarts move nothing. **Partly superseded by [owners-of-ranges](owners-of-ranges.md) and [placement-through-outages](placement-through-outages.md)** |
| [placement-and-publishing](placement-and-publishing.md) | Who the leader waits for, where replicas go, and how objects are collected. **Partly superseded by [placement-through-outages](placement-through-outages.md)** |
| [placement-through-outages](placement-through-outages.md) | What is rebuilt when many machines are lost, where, and how the layout goes back |
| [shard-layouts](shard-layouts.md) | How code names shards, so that they can later split |
| [splitting-shards](splitting-shards.md) | How shards become more while they serve, and what guards against loss |
| [quotas](quotas.md) | How owners share the last room on the shards' disks |
| [one-account-of-room](one-account-of-room.md) | How every writer claims its room, and what a push token may learn of it |
| [spreading-blobs](spreading-blobs.md) | How the empty file and popular blobs are divided among the shards, and stay one result |
| [zones-and-weights](zones-and-weights.md) | How replicas are spread over zones and unequal machines, and how a new one is warmed |
| [twinless-machines](twinless-machines.md) | Why one full machine failed searches without a zone, and why narrow searches hid it from the limit |
| [filling-replicas](filling-replicas.md) | Why a new replica copies its twin, and how a replay yields to pushes |
| [three-replicas](three-replicas.md) | What a third replica gains in three zones, on simulated machines |
| [losing-a-zone](losing-a-zone.md) | Where twins and feeders go, so that a lost zone costs the others only half as much again |
| [fanout-transport](fanout-transport.md) | What carries calls to shards |
| [search-fixed-cost](search-fixed-cost.md) | What a search costs outside the index |
| [answers-in-pieces](answers-in-pieces.md) | How large pages, exports and files take little memory |
| [one-door](one-door.md) | How every route is admitted, and how a slow client gives up its memory |
| [shipping](shipping.md) | How pods get their zones and restart in turn, and how that is tested without containers |
| [processes](processes.md) | How processes trust each other, and are supervised |

### Pushes

| Entry | Decides |
|---|---|
| [bundles-and-group-commit](bundles-and-group-commit.md) | How pushes share writes to the object store |
| [trees](trees.md) | How a repository's files are stored and compared |
| [s3-client](s3-client.md) | How a small S3 store is used safely, and the hedge that lost data |
| [slow-disks-and-paused-hosts](slow-disks-and-paused-hosts.md) | How a sick store host or etcd disk is got past, and when it can't be |
| [repair](repair.md) | How the store is repaired, who decides that data is lost, and how a push heals. **Partly superseded by [healing-deletes-nothing](healing-deletes-nothing.md)** |
| [healing-deletes-nothing](healing-deletes-nothing.md) | What a shard keeps while a repository is damaged, and who says when that ends |
| [one-budget-for-pushes](one-budget-for-pushes.md) | How a gateway and the shards keep a flood of pushes from hurting searches |
| [holding-pushes-back](holding-pushes-back.md) | Why pushes waited that there was room for, and when they now give way to shards and to searches |
| [a-push-waits-for-one-write](a-push-waits-for-one-write.md) | Why the leader proves the endpoint of a push, and its gateway waits only for the PUT |
| [packers](packers.md) | Why a few gateways store all small pushes, and what an import costs each role |
| [urgent-upkeep](urgent-upkeep.md) | How much of a busy core merges and a force-push get, and why its segments are kept apart |
| [leader-overlaps-entries](leader-overlaps-entries.md) | How the leader takes more pushes, and what an idle replica costs |
| [refiling](refiling.md) | Why a huge repository's change of access is one step, and how that got shorter. **Partly superseded by [rehearsals](rehearsals.md)** |
| [rehearsals](rehearsals.md) | How a huge repository's change of access, or a huge push, holds up nobody else. **Partly superseded by [deferred-refiling](deferred-refiling.md)** |
| [deferred-refiling](deferred-refiling.md) | How such a change holds at once, and the log waits for rehearsals |
| [what-limits-an-import](what-limits-an-import.md) | How many writes a store gets at once, and what grew with an import's backlog |
| [searches-off-the-leader](searches-off-the-leader.md) | How followers begin searches without waiting for an entry, and the witnesses' packets |
| [cost-of-the-leader](cost-of-the-leader.md) | What a push and a search cost the leader, and the hunt for a stall of all pushes |
| [waits-of-a-wide-push](waits-of-a-wide-push.md) | Why the wide import was slow with every role idle, a quicker decision, and what the catalogs spend at the peak |
| [locations-from-trees](locations-from-trees.md) | How a shard that has lost its locations gets them back |

### Clients

| Entry | Decides |
|---|---|
| [making-patches](making-patches.md) | How a pusher turns commits into patches, whatever git's settings and clocks say |
| [editors](editors.md) | Why editors get ripgrep's format, and how `--here` finds a checkout's repository |
| [github-api](github-api.md) | How numbered pages of paths are made from cursors over files, and what `gh` does to a query |
| [pushing-from-git](pushing-from-git.md) | How `spur push` sends only what is needed |
| [mirroring-deletions](mirroring-deletions.md) | When a mirror deletes a repository. **Partly superseded by [mirroring-as-a-function](mirroring-as-a-function.md)** |
| [sources](sources.md) | How a repository stays with its source, its name and its readers. **Partly superseded by [guesses](guesses.md)** |
| [guesses](guesses.md) | Why a push that only guesses at its repository never reaches readers, and folders need no memory |
| [evidence-for-readers](evidence-for-readers.md) | Why readers get only a checked-out commit that its origin has too, and why doubt withholds |
| [readers-get-what-origin-lists](readers-get-what-origin-lists.md) | Why a shared clone's readers got what its origin listed. **Superseded by [evidence-for-readers](evidence-for-readers.md)** |
| [mirror-identity](mirror-identity.md) | Which commits a mirror's readers get: on the host's id, or from a trusted source |
| [sync-compares](sync-compares.md) | Why each pass compares the server with the sources, and where the admin's choice is kept. **Partly superseded by [mirroring-as-a-function](mirroring-as-a-function.md)** |
| [mirroring-as-a-function](mirroring-as-a-function.md) | How `spur sync` decides without I/O, and what a model of it found |
| [a-million-mirrors](a-million-mirrors.md) | How `spur sync` paces itself, follows events, rests idle repositories, and shares a host with other syncs |
| [gitea-and-gitlab](gitea-and-gitlab.md) | Removals within a minute at a host that has no events, and a lease within a limit by the hour |
| [no-walks](no-walks.md) | How a search counts its part of the stale mirrors and of the awaited histories, without visiting each |
| [stale-mirrors](stale-mirrors.md) | How answers know that a mirror is stale, without visiting every repository |
| [former-names](former-names.md) | Why the server keeps the names that repositories have lost |
| [pushing-refs](pushing-refs.md) | Which branches and tags a pusher sends and deletes, what proves them, and what they cost each client |
| [organisations](organisations.md) | How a host's listing is followed without leaking or losing a repository |
| [counts](counts.md) | How matches are counted or estimated, and how results link to the code host |
| [monitoring](monitoring.md) | How the log and the alerts name the cause of a slow search |
| [web-page](web-page.md) | How the page shows others' code with no build step |
| [following-in-clients](following-in-clients.md) | How the page, MCP and the CLI follow a name, and how a large file opens quickly |
| [clients](clients.md) | What the page, the CLI and the MCP server do unasked: suggestions, sign-out, `.gitignore` and CSV |
| [one-principal](one-principal.md) | Why a gateway resolves a caller once, and remembers only whose a token is |
| [signing-in](signing-in.md) | How a sign-in at a provider needs nothing stored on a gateway, and why there is a roster |
| [granting-tokens](granting-tokens.md) | Why Spur is its own OAuth server for agents and the command line, and stores no client |
| [copying-permissions](copying-permissions.md) | How a host's groups become teams, why a lease counts from a pass's beginning, and what a pass costs |
| [leaks-that-remain](leaks-that-remain.md) | Which small leaks no design can end, and why |
| [audit-log](audit-log.md) | Why a read is recorded before its answer, and a change after it |
| [limits-of-stores-and-clocks](limits-of-stores-and-clocks.md) | Why a young snapshot, a power cut and a wrong clock still cost something |

### Testing

| Entry | Decides |
|---|---|
| [checker](checker.md) | How the promises are checked from outside |
| [corpus-generator](corpus-generator.md) | How generated code is made to cost what real code does |

## Superseded decisions

| Entry | Decided |
|---|---|
| [proving-a-commit](proving-a-commit.md) | Proving that a commit is the project's own. **Superseded by [readers-get-what-origin-lists](readers-get-what-origin-lists.md)** |
| [begin-read](begin-read.md) | Whether a search begins with a read of etcd or a lease. **Superseded by [order-of-writes-and-reads](order-of-writes-and-reads.md)** |
| [heavy-pages](heavy-pages.md) | How weak regexes were held back before that, and where it fell short. **Superseded by [one-measure-of-cost](one-measure-of-cost.md)** |
| [indexing-behind-searches](indexing-behind-searches.md) | How bulk indexing yields to searches. **Superseded by [one-measure-of-cost](one-measure-of-cost.md)** |
| [bounding-searches](bounding-searches.md) | What an overloaded gateway refuses, and the controllers that swung. **Superseded by [one-overload-controller](one-overload-controller.md)** |
| [fan-out](fan-out.md) | How hedges and relays began. **Superseded by [one-measure-of-cost](one-measure-of-cost.md) and [owners-of-ranges](owners-of-ranges.md)** |
| [room-for-files](room-for-files.md) | How pushes were refused for want of memory, until tables went to disk. **Superseded by [locations-on-disk](locations-on-disk.md)** |

## Records

Each tells of one run or review.

| Entry | Tells |
|---|---|
| [read-not-run-gateways](read-not-run-gateways.md) | What became of the faults under stress and on a search's way that a review had only read, or seen once |
| [read-not-run-store](read-not-run-store.md) | What became of the faults in the log and the store that a review had only read |
| [read-not-run-shards](read-not-run-shards.md) | The same for shards |
| [first-run-of-owners](first-run-of-owners.md) | What 504 processes on real machines showed of owners, packers, faults and a power cut |
| [ten-minutes-at-the-peak](ten-minutes-at-the-peak.md) | What makes slow spells on real machines |
| [the-large-corpus](the-large-corpus.md) | The import, the peak and five times its searches on real machines, with a large corpus |
| [where-the-time-goes](where-the-time-goes.md) | The full width on real machines: the limit, each phase, what machines did, and why the last were last |
| [a-thousand-machines](a-thousand-machines.md) | The full width on 459 machines of one core: the floor, each phase, and why a zone's return was slow |
| [the-peak-since-b65a846a](the-peak-since-b65a846a.md) | Where a wide and a deep search spend their time on real machines, before and after this release's work on speed |
| [the-slowest-part](the-slowest-part.md) | Traces of every call on real machines: slow pairs of twins, fifteen settings alone, and two regressions on one machine |
| [slow-twins](slow-twins.md) | Trades of shards between slow and quick machines, beside weights and a third replica, and why they were reverted |
| [late-parts](late-parts.md) | A part is raced only if its owner may be why it is late, and a count of the slowest searches and their steps |
| [cheaper-calls](cheaper-calls.md) | The floor of a call and its gap, a cut-off while the cores are full, what sets the stand-ins' tail, and what stands in the way of the wide targets |
| [cold-calls](cold-calls.md) | Why a process takes twice its engine's time, what its slowest calls do, and why upkeep fills the cache |
| [earlier-wide-runs](earlier-wide-runs.md) | Stand-ins, simulated machines, half the width and 5d20ddae: figures of earlier commits |
| [floods-and-worst-inputs](floods-and-worst-inputs.md) | How floods, slow clients and the worst inputs are tried on real processes, and what they showed |
| [limits-on-real-processes](limits-on-real-processes.md) | What each path took at its limit, and what came of the testers' leads |
| [overload-on-real-processes](overload-on-real-processes.md) | What surges and floods of pushes did to a small cluster, and which changes helped |
| [cluster-of-3d6f28c](cluster-of-3d6f28c.md) | What the first release did on 2,000 shards |
| [faults-at-d69715c](faults-at-d69715c.md) | What hundreds of overlapping faults did to that commit |
| [cluster-of-188](cluster-of-188.md) | The peak, faults, sick hosts and a projection to 20 TB, before gateways owned ranges |
| [scenarios-before-d26cf91](scenarios-before-d26cf91.md) | Floods, refusals, bursts and shared blobs, as they were last measured |
| [a-cluster-of-220](a-cluster-of-220.md) | How 8a4a678 failed to carry the peak |
| [breaking-the-rules](breaking-the-rules.md) | What held, and what broke, when the rules for folders, stores and healing were tried by one who hadn't written them |
| [read-not-run-clients](read-not-run-clients.md) | What became of each suspicion about the clients that the review had only read |
| [reviewing-sign-in](reviewing-sign-in.md) | What a second reading of sign-in, granted tokens and the audit log tried, found and left |
| [leads-on-leaks](leads-on-leaks.md) | What suspected leaks showed on real processes |
| [leads-on-answers](leads-on-answers.md) | What came of the testers' leads on hints, counts, uses and clicks |
| [leads-on-stores-and-growth](leads-on-stores-and-growth.md) | What came of the testers' leads on backups, splits and disks |
| [tests-of-the-stores-fixes](tests-of-the-stores-fixes.md) | Whether each of those tests fails without its fix, and the one that did not |
| [promise-checks](promise-checks.md) | What independent checks found of each promise, and at which commits |
| [checking-watches-twins-and-shares](checking-watches-twins-and-shares.md) | What an independent check of those found, and what a slow disk, a limit on memory and a jump of the clock did |
| [checking-shared-masks-and-unconfirmed-clones](checking-shared-masks-and-unconfirmed-clones.md) | What an independent check of those found, with suspects' audits, recoveries and earlier releases' data |
| [main-job-since-d26cf91](main-job-since-d26cf91.md) | What the peak on a small cluster gained, and where pushes lost |
| [main-job-since-5d20ddae](main-job-since-5d20ddae.md) | The main job and the stand-ins beside 5d20ddae |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes after 688d9fc cost a search and a push |
| [cost-of-the-fixes-since-b65a846a](cost-of-the-fixes-since-b65a846a.md) | What the fixes after b65a846a cost |
| [cost-of-the-fixes-since-fed33ff0](cost-of-the-fixes-since-fed33ff0.md) | What the fixes after fed33ff0 cost |
| [flaky-tests](flaky-tests.md) | Why tests failed now and then, and how that was found |
| [contract-and-manual](contract-and-manual.md) | What became of the differences between the two |
| [lost-tests](lost-tests.md) | What became of the tests that an earlier release had, and of the checker's last leniencies |
| [beside-zoekt](beside-zoekt.md) | Where the goals beside Zoekt are missed, and why |
