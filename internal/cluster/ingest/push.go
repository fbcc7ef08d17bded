package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/panics"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// pinAfter spares a usual push the cost of a pin. Horizons are minutes behind.
	pinAfter = time.Second
	// confirmEvery keeps a push that waits within the few seconds in which a withdrawn token ends.
	confirmEvery = time.Second
	// maxParsers can parse and hash faster than one goroutine can read.
	maxParsers = 8

	splitHint = "Send part of the tree as a full push, and the rest as changes to it."
)

// errWithdrawn is no refusal, since the push may have landed just before.
var errWithdrawn = api.Errorf(api.CodeUnavailable, "It may have landed. Send it again with a good token.", "the token was withdrawn while the push waited for the catalogs")

// push is one push on its way in.
type push struct {
	in     *Ingester
	sender Sender
	header *api.PushHeader
	// settings are nil unless the push is to create its repository with them.
	settings *wire.SetRepo
	evidence wire.Evidence
	// before is the only read of the repository that the push is ever resolved against.
	before *wire.GetRepoResponse
	last   *wire.Commit
	// repeat says that the push names the last acknowledged commit. It is then only compared, and stores nothing but new dates.
	repeat bool
	// replaces says that the push takes nothing from the repository as it was. See replaceAll.
	replaces bool

	// history is nil unless this is a client's push to a history.
	history *historyPush

	old        *oldTree
	changes    tree.Changes
	references *references
	spreader   *spreader
	paths      *pathWeight
	weight     *pushWeight
	out        *output
	// occupied holds the shards of the stored files that were read, and of the push's.
	occupied roaring.Bitmap
	// adds and removes count the operations that begin and end locations, and redates those that change only a date.
	adds, removes, redates int
	// addedBytes is the size of the adds' paths, and of the content that came with them.
	addedBytes int
	// sentBytes is the same for all the files that the push gives, changed or not.
	sentBytes uint64
	// present counts the lines so far that aren't deletions.
	present uint64
	// sameBlobs counts the files that were taken to have the blob that is at their path.
	sameBlobs int

	body  *arrival
	lines *lineReader
	turn  turn
	// memory is its part of the small pushes' pool, or of the large ones'. Of that, holdAll has taken working.
	memory  *claim
	working int
	// pathMemory is what it needs for its paths beyond the usual.
	pathMemory int
}

func (in *Ingester) newPush(sender Sender, header *api.PushHeader, before *wire.GetRepoResponse) (*push, error) {
	last := before.Repo.GetAcknowledged()
	p := &push{
		in: in, sender: sender, header: header, before: before, last: last, repeat: header.Commit == last.GetId(),
		old:        newOldTree(in.cfg.Trees.Open(last.GetTree()), before.Spread, header.Full, header.Files),
		references: in.newReferences(sender, before.Point()),
		spreader:   newSpreader(sender, header.Repo, before),
		paths:      newPathWeight(before.Cluster.Slicing()),
		weight:     newPushWeight(before.Cluster.Slicing()),
	}
	p.references.lossesShow = before.Damaged && before.Repo.GetIndexed().GetNumber() == last.GetNumber()
	if err := limits.CheckOrigin(header.Source, header.Origin); err != nil {
		return nil, err
	}
	var err error
	if p.evidence, err = origins.EncodeEvidence(header.Evidence); err != nil {
		return nil, err
	}
	if header.Settings != nil && !p.repeat {
		settings, err := sender.Settings(header)
		if err != nil {
			return nil, err
		}
		p.settings = settings
	}
	if refusal := p.checkEarly(); refusal != nil {
		return nil, refusal
	}
	if wire.IsHistory(before.Repo.GetId()) && !sender.refills {
		return p, p.beginHistory()
	}
	if !p.repeat && p.base() != last.GetId() && (header.Base != nil || !header.Full) {
		return nil, p.errOldBase()
	}
	if header.Full && before.NeedsFullPush {
		p.replaceAll()
		p.keepDatesInRepair()
	}
	if p.repeat && !p.changesNothing() && !p.sender.mayRepeat(last.Digest, header.Key) {
		return nil, p.errNotItsPush()
	}
	return p, nil
}

// newAccept returns as much of the push's command as its header gives.
func (p *push) newAccept() *wire.Accept {
	accept := &wire.Accept{
		Name: p.header.Repo, Repo: p.before.Repo.GetId(), PushNumber: p.last.GetNumber(), Commit: &wire.Commit{Id: p.header.Commit},
		Source: p.header.Source, TakeOver: p.header.TakeOver, DropRefs: p.header.DropRefs, KeepRefs: p.header.KeepRefs,
		Evidence: p.evidence, Guess: p.header.Guess, Unconfirmed: p.header.Unconfirmed, Settings: p.settings,
		FastForward: p.header.FastForward, Unfinished: p.header.Unfinished,
	}
	if parent := p.before.Parent; parent != nil {
		accept.Parent, accept.RefVersion = parent.Id, p.before.Repo.GetVersion()
	}
	if origin := p.header.Origin; origin != nil {
		accept.Source, accept.Origin = origin.Place, origins.Encode(*origin)
	}
	return accept
}

func (p *push) base() string {
	if p.header.Base == nil {
		return ""
	}
	return *p.header.Base
}

// run takes the push from its first file to its acknowledgement. It returns what must happen for it to be searchable.
func (p *push) run(ctx context.Context) (*wire.AwaitPushRequest, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(pinAfter, func() { p.pin(ctx) }).Stop()
	p.out = p.in.newOutput(ctx, p.before)
	defer p.release()
	defer p.out.close()

	commit, err := p.resolve(ctx)
	if twice := new(tree.DuplicateError); errors.As(err, &twice) {
		return nil, api.Errorf(api.CodeInvalidRequest, "Give each path once.", "%v", twice)
	} else if p.isTreesFault(ctx, err) {
		return nil, p.refuseForTree(ctx, err)
	} else if err != nil {
		return nil, err
	}
	if p.repeat {
		if err := p.checkRepeat(commit.Digest); err != nil {
			return nil, err
		}
		if p.redates == 0 && commit.Dated == p.last.Dated {
			// It is logged, so that no write that was abandoned before it can land after it.
			return p.submit(ctx, p.repeated())
		}
		commit.Digest = withDatesOf(commit.Digest, p.last.Digest)
	}
	accept := p.newAccept()
	if p.sender.refills {
		commit.Digest = p.last.Digest // The client's own push may yet be repeated.
		commit.History = p.last.History
		commit.RefillOf = cmp.Or(p.last.RefillOf, p.last.Number)
	}
	accept.Commit, accept.Replaces, accept.ReuseEpoch = commit, p.replaces, p.references.reuseEpoch
	accept.Occupied, accept.Growth = p.fewerShards(), &p.weight.sums
	if err := p.out.finish(accept); err != nil {
		return nil, err
	}
	p.memory.end() // What it was for has gone to the store, and the log may be slow.
	// Every object is stored. When this succeeds the push is durable, and safe to acknowledge.
	landed, err := p.submit(ctx, accept)
	if p.out.packer != "" && api.HasCode(err, api.CodeUnavailable) {
		p.in.packers.avoid(p.out.packer, err) // Its store may be a copy of the cluster's.
	}
	return landed, err
}

// submit lands the push unless the client has gone. One that another write overtakes needs no new upload.
func (p *push) submit(ctx context.Context, accept *wire.Accept) (*wire.AwaitPushRequest, error) {
	defer observe(inAccept, time.Now())
	ctx, cancel := context.WithTimeout(ctx, limits.PushLandTime)
	defer cancel()
	cmd := &wire.Command{Kind: &wire.Command_Accept{Accept: accept}}
	cmd.NeededBytes = p.neededBytes(accept)
	cmd.UnchangedSince, cmd.ByToken, cmd.Pass = p.before.Head, p.sender.TokenHash, p.sender.Pass
	cmd.History, cmd.MadeAt, cmd.MadeAtHash = p.before.Cluster.History(), p.before.Head, p.before.HeadHash
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	defer time.AfterFunc(confirmEvery, func() { p.keepConfirming(ctx, abandon) }).Stop()
	result, err := p.writeWithinQuota(ctx, cmd)
	if !rpc.IsFinal(err) && errors.Is(context.Cause(ctx), errWithdrawn) {
		err = errWithdrawn
	}
	// A repeat names no shards, and so waits for all of the repository's.
	return &wire.AwaitPushRequest{Repo: result.GetRepo(), PushNumber: result.GetPushNumber(), Accepted: result.GetEpoch(), Shards: &wire.PushShards{Touched: accept.Shards}}, err
}

func (p *push) confirm(context.Context) error {
	if p.sender.Confirm == nil {
		return nil
	}
	return p.sender.Confirm()
}

// keepConfirming abandons a push whose right ends while the leader checks a slow store.
func (p *push) keepConfirming(ctx context.Context, abandon context.CancelCauseFunc) {
	for p.confirm(ctx) == nil {
		if !wait.Sleep(ctx, confirmEvery) {
			return
		}
	}
	abandon(errWithdrawn)
}

// pin keeps the horizons from passing what a long push has read and stored, until ctx ends.
// Without it the push is still safe: the catalog refuses one that a horizon has passed.
func (p *push) pin(ctx context.Context) {
	for p.in.cfg.Catalog.HoldPin(ctx, &wire.PinRequest{Snapshot: p.before.Epoch, Objects: p.before.Head}) != nil {
		if !wait.Sleep(ctx, pinAfter) {
			return
		}
	}
}

// resolve reads the body, gives every operation and new run to p.out, and
// returns the new commit with the runs that it keeps of the old one.
func (p *push) resolve(ctx context.Context) (*wire.Commit, error) {
	defer observe(inResolve, time.Now())
	defer func() { p.holdOnly(p.out.open.size()) }() // A last part that is for a group has yet to be stored.
	if p.history != nil {
		defer p.history.waiting.close()
		if err := p.history.findBase(ctx); err != nil {
			return nil, err
		}
	}
	first, err := p.admit(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(p.prepareOld(ctx), p.history.readStored(ctx)); err != nil {
		first.release()
		return nil, err
	}
	if err := p.readFiles(ctx, first); err != nil {
		return nil, err
	}
	p.body.close()
	commit := &wire.Commit{Id: p.header.Commit, Branch: p.header.Branch, Tree: p.last.GetTree(), Dated: p.leavesDated()}
	if p.history != nil {
		if err := p.history.finish(ctx, commit); err != nil {
			return nil, err
		}
	}
	if err := p.references.finish(ctx); err != nil {
		return nil, err
	}
	p.references.known, p.old.fingerprints, p.old.aliases = nil, nil, nil // What follows has better use for their memory.

	if commit.Digest, err = p.removeOld(ctx); err != nil {
		return nil, err
	}
	commit.Files = p.refFiles()
	var overlengthBefore uint64
	if !p.header.Full {
		overlengthBefore = p.last.GetOverlength()
	}
	if commit.Overlength, err = p.paths.overlengthAfter(overlengthBefore); err != nil {
		return nil, err
	}
	if p.replaces {
		commit.Tree = nil
		if err := p.checkSameFiles(ctx, commit.Digest); err != nil {
			return nil, err
		}
	}
	if err := p.references.refusal(); err != nil || p.repeat && p.adds+p.removes > 0 || p.adds+p.removes+p.redates == 0 {
		return commit, err
	}
	start := p.old.tree
	if p.header.Full {
		start = p.in.cfg.Trees.Open(nil)
	}
	if commit.Tree, err = start.Apply(ctx, &p.changes, p.out.addRun); err != nil {
		return nil, err
	}
	return commit, p.out.flush()
}

// parsed is a chunk's files, once done is closed.
type parsed struct {
	done  chan struct{}
	files []file
	err   error
}

// readFiles parses chunks on several cores, and takes their files in the body's order.
func (p *push) readFiles(ctx context.Context, c *chunk) (err error) {
	var queue []*parsed
	takeAllBut := func(depth int) error {
		for ; len(queue) > depth; queue[0], queue = nil, queue[1:] {
			if err := p.take(ctx, queue[0]); err != nil {
				return err
			}
		}
		return nil
	}
	takeAll := func() error { return takeAllBut(0) }
	for {
		if c.long != nil {
			err = p.takeLong(ctx, c, takeAll)
		} else {
			queue = append(queue, p.startParsing(ctx, c))
			err = takeAllBut(min(runtime.GOMAXPROCS(0), maxParsers))
		}
		if err != nil {
			return err
		}
		if p.lines.done {
			return takeAll()
		}
		if err := p.in.budget.awaitChunkTurn(ctx); err != nil {
			return err
		}
		c, err = p.nextChunk(ctx, takeAll)
		if err != nil {
			return err
		}
	}
}

// takeLong takes a chunk that ends in a long line, after the earlier ones. It holds the line's memory until the content is stored, or has memory of its own.
func (p *push) takeLong(ctx context.Context, c *chunk, takeEarlier func() error) error {
	need := c.long.memory()
	err := takeEarlier()
	if err == nil {
		err = reserveWithin(ctx, limits.StallTime, p.memory, need, "large files")
	}
	if err != nil {
		c.release()
		return err
	}
	defer p.memory.give(int64(need))
	return p.take(ctx, p.startParsing(ctx, c))
}

func (p *push) startParsing(ctx context.Context, c *chunk) *parsed {
	work := &parsed{done: make(chan struct{})}
	go func() {
		defer close(work.done)
		p.turn.keep()
		p.in.budget.cores.use(p.out.large, func() {
			work.err = panics.Catch(func() (err error) {
				work.files, err = c.parse()
				return err
			})
		})
		c.release()
		p.turn.end()
		if work.err == nil {
			work.err = panics.Catch(func() error {
				if p.history != nil {
					return cmp.Or(p.spreader.refuseAliases(work.files), checkPatches(work.files))
				}
				if err := cmp.Or(refuseCommits(work.files), p.spreader.refuseAliases(work.files), p.settleDates(ctx, work.files), p.keepAliases(ctx, work.files)); err != nil {
					return err
				}
				return p.old.markUnchanged(ctx, work.files)
			})
		}
	}()
	return work
}

// take emits the adds of a chunk, each with its content.
func (p *push) take(ctx context.Context, work *parsed) error {
	<-work.done
	if work.err != nil {
		return work.err
	}
	if p.history != nil {
		return p.history.take(ctx, work.files)
	}
	return p.takeFiles(ctx, work.files)
}

func (p *push) takeFiles(ctx context.Context, files []file) error {
	p.place(ctx, files)
	for _, f := range files {
		if err := p.changes.Add(f.Entry); err != nil {
			return err
		}
		if f.Deleted {
			continue
		}
		p.present++
		if err := p.paths.add(f); err != nil {
			return err
		}
		p.sameBlobs += count(f.sameBlob)
		if f.redated {
			if err := p.redate(f); err != nil {
				return err
			}
		}
		if !f.unchanged {
			p.adds++
			p.addedBytes += len(f.Path) + len(f.content)
			p.weight.add(f)
			if p.storing() {
				p.references.copyContent(ctx, &f)
				if err := p.out.add(f); err != nil {
					return err
				}
			}
		}
	}
	if p.changes.Size() > limits.PushPathBytes {
		return api.Errorf(api.CodeTooLarge, splitHint, "the push's paths take over %d MiB when packed", limits.PushPathBytes>>20)
	}
	if refusal := p.checkRefRoom(p.present); refusal != nil {
		return refusal
	}
	if len(p.references.missing) >= api.MaxBlobList {
		return p.references.refusal()
	}
	return p.chargePaths(ctx)
}

// place settles the id under which each of a chunk's files is stored, and notes where its content is to come from.
func (p *push) place(ctx context.Context, files []file) {
	for i := range files {
		f := &files[i]
		p.noteSent(f)
		if f.Deleted {
			continue
		}
		p.spreader.place(f)
		p.references.note(ctx, *f, p.repeat)
	}
	if p.references.awaitsSpread {
		p.references.lookUp(ctx) // Content that must be copied goes with its file's add.
	}
}

// storing is false for a push that is read to its end only to give the right answer.
func (p *push) storing() bool { return !p.repeat && len(p.references.missing) == 0 }

// removeOld emits the removes, and returns the push's digest.
func (p *push) removeOld(ctx context.Context) ([]byte, error) {
	digest := newDigester()
	adds, sameBlobs := 0, 0
	err := pair(p.old.sorted(ctx), p.changes.Sorted(ctx), func(old, next tree.Entry) error {
		p.occupy(old)
		p.occupy(next)
		if next.Path != nil {
			named := next
			named.Blob = p.spreader.spread.Blob(next.Blob)
			digest.add(named)
			p.paths.replace(old)
		}
		present := next.Path != nil && !next.Deleted
		sameBlobs += count(present && old.Path != nil && old.Blob == next.Blob)
		if present && old.Path != nil && old.SameFile(next) || next.Path == nil && !p.header.Full {
			return nil
		}
		adds += count(present)
		if old.Path == nil {
			return nil
		}
		p.removes++
		p.weight.remove(old)
		if !p.storing() {
			return nil
		}
		return p.out.remove(old)
	})
	if err == nil && (adds != p.adds || sameBlobs != p.sameBlobs) {
		// The seed is random, so a retry succeeds. At 2 M files it happens to one push in millions, for each set of attributes in the tree.
		err = fmt.Errorf("two files have the same fingerprint: %d adds and %d kept blobs, not %d and %d", p.adds, p.sameBlobs, adds, sameBlobs)
	}
	return digest.sum(p.header.Full, p.sender.mark(p.header.Key)), err
}

func (p *push) errOldBase() error {
	return api.Errorf(api.CodeBaseMismatch, "Send the changes from the last acknowledged commit, or a full push.",
		"the base is %.80q, but the last acknowledged commit of %s is %q", p.base(), p.header.Repo, p.last.GetId())
}
