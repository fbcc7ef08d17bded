package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"reflect"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/store/tree"
	"github.com/spur-search/spur/internal/wire"
)

const (
	patchHint = `Give "path" and one of "content", "content_base64", "blob" and "oversized". A patch is like "@@ -12 +12 @@\n-old\n+new\n".`
	chainHint = `Send the mainline's commits after "base", oldest first, each with its "parent". Side commits go just before their merge.`
)

// historyPush turns a push to a history into an ordinary one, whose paths are patch.Commit's keys and marks.
//
// It checks that the mainline commits form a chain from the base to the branch's commit. So all that stays of
// the history is known to lead there, and a client never says what to delete.
//
// The parents are the sender's word. So after a rewrite, a token that can only push keeps nothing: it could
// hang the purged commits under the new one, and have them shown again.
//
// A push that goes on from the last commit only adds files, and reads nothing of the stored tree. Any
// other becomes a full push, of its own files and of those that the tree has up to its base. The rest are its heritage.
type historyPush struct {
	push *push
	// base is the last mainline commit to keep, and last is the newest so far. At the root their Place is 0.
	base, last patch.Commit
	lastDate   date.Date
	// chain is that of the mainline up to last. It counts only with isChecked: if each side commit so far came with its date.
	chain     patch.Chain
	isChecked bool
	// heritage is nil in a format without records.
	heritage *heritage
	// putsRight says that the patches which the push replaces were stored without a chain.
	putsRight bool
	// kept has a hash of each commit up to the base, if the push may repeat some.
	kept map[uint64]bool
	// current is the commit whose patches are being read, if any.
	current *patch.Commit
	// currentDate is its own, if it is a side commit.
	currentDate date.Date
	merge       merge
	// waiting has side commits' patches, until their merge tells the date of those that have none.
	waiting patchQueue
	// ready has the files that are next for the ordinary push.
	ready []file
	// landing is the push's commit, once the last line has been read.
	landing *wire.Commit
}

// commitLine is a line that begins a commit's patches.
type commitLine struct {
	id, parent string
	isSide     bool
}

func (f *file) parseCommit(line *api.PushLine) error {
	if !reflect.DeepEqual(*line, api.PushLine{Commit: line.Commit, Parent: line.Parent, Side: line.Side, Date: line.Date}) {
		return errors.New(`a line with "commit" may have only "parent", "date" and "side" besides`)
	}
	if limits.CheckName("", line.Commit) != nil || !patch.IsValidID(line.Commit) {
		return fmt.Errorf(`"commit" must be text of 1 to %d bytes, with no slash`, patch.MaxCommitBytes)
	}
	f.commit, f.Date, f.hasDate = &commitLine{line.Commit, line.Parent, line.Side}, date.Of(line.Date), !line.Date.IsZero()
	if f.hasDate && line.Date.Unix() == 0 {
		f.Date++ // Git shows that as a date like any other, and 0 would be none.
	}
	return nil
}

// refuseCommits is for a push of files.
func refuseCommits(files []file) error {
	if slices.ContainsFunc(files, func(f file) bool { return f.commit != nil || f.isMerged }) {
		return api.Errorf(api.CodeInvalidRequest, "Push commits and their patches to owner/name:history.", `a file's line has no "commit" or "merged"`)
	}
	return nil
}

// checkPatches checks what doesn't depend on other lines.
func checkPatches(files []file) error {
	for _, f := range files {
		var problem error
		switch {
		case f.commit != nil:
		case f.Deleted || f.hasDate:
			problem = errors.New(`it has "delete" or "date"`)
		case len(f.Path) > patch.MaxPathBytes:
			problem = fmt.Errorf("its path is over %d bytes", patch.MaxPathBytes)
		default:
			problem = patch.Check(f.content)
		}
		if problem != nil {
			return api.Errorf(api.CodeInvalidRequest, patchHint, "the line for %.100q is no patch: %v", f.Path, problem)
		}
	}
	return nil
}

// beginHistory checks the header of a client's push to a history.
func (p *push) beginHistory() error {
	header, branch := *p.header, p.before.Parent
	if header.Full || header.FastForward || header.Dates != "" || !header.Date.IsZero() {
		return badLine(1, `Give "base", which is "" to replace the whole history.`, `a push to a history takes no "full", "fast_forward", "date" or "dates"`)
	}
	if header.Commit != branch.Acknowledged.GetId() {
		return api.Errorf(api.CodeBaseMismatch, "Push the default branch first, and then its history.",
			"the commit is %.80q, but the last acknowledged commit of %s is %q", header.Commit, branch.Name, branch.Acknowledged.GetId())
	}
	h := &historyPush{push: p, base: patch.Commit{ID: p.base()}, waiting: patchQueue{push: p}}
	p.history, p.header, p.repeat = h, &header, false
	if p.before.NeedsFullPush && h.base.ID != "" {
		return api.Errorf(api.CodeBaseMismatch, `Push it whole, with "base": "".`, "the history of %s has lost data", branch.Name)
	}
	if h.base.ID != "" && p.sender.Owners != nil && branch.HistoryState.GetRewritten() {
		return api.Errorf(api.CodeBaseMismatch, `Push it whole, with "base": "".`, "this token can keep nothing of the history of %s, which is new or was rewritten", branch.Name)
	}
	if p.isOvertaken() {
		return api.Errorf(api.CodeBaseMismatch, "Read history_commit again.", "another push has changed the history of %s", branch.Name)
	}
	stored, end := p.in.cfg.Trees.Open(p.last.GetTree()), p.last.GetHistory()
	header.Full = h.base.ID == "" || h.base.ID != p.last.GetId() || end.GetHasLeftovers()
	if p.before.Format >= patch.RecordFormat {
		h.heritage = &heritage{push: p, marks: map[patch.Commit]bool{}, isRewrite: branch.HistoryState.GetRewritten() || end.GetUnfinished()}
		h.heritage.changes = changeReader{blobs: p.in.cfg.Blobs, at: p.before.Point(), known: map[blob.ID]uint64{}}
		h.isChecked = h.base.ID == "" || len(end.GetChain()) > 0
		h.putsRight = len(end.GetChain()) == 0 || end.GetPutsRight()
	}
	if header.Full && h.base.ID != "" {
		header.Files += stored.Entries() // The push's memory goes by this.
	}
	p.old = &oldTree{tree: stored, spread: p.before.Spread}
	if header.Full {
		p.old = newOldTree(stored, p.before.Spread, true, header.Files)
	}
	if p.before.NeedsFullPush {
		p.replaceAll()
	}
	return nil
}

// isOvertaken reports a push that was made for an earlier state of its history, and could cut a later one back.
func (p *push) isOvertaken() bool {
	state := p.before.Parent.HistoryState
	switch {
	case p.header.Chain == nil:
		return p.header.Unfinished && !state.GetWithheld() && p.last.GetId() == p.header.Commit
	case p.sender.Owners != nil && state.GetRewritten():
		return *p.header.Chain != "" // It is told no other.
	}
	return *p.header.Chain != state.GetChain()
}

// findBase comes before any line is read.
func (h *historyPush) findBase(ctx context.Context) error {
	p := h.push
	switch {
	case h.base.ID == "":
	case !p.header.Full:
		h.base.Place, h.lastDate = p.last.History.GetPlace(), date.Date(p.last.History.GetDate())
		copy(h.chain[:], p.last.History.GetChain())
	default:
		mark, found, err := p.old.tree.First(ctx, patch.MarkFolder(h.base.ID))
		if err != nil {
			return err
		}
		isLeftover := found && patch.CommitOf(mark.Path).Place > p.last.GetHistory().GetPlace()
		if !found || isLeftover || !patch.IsValidID(h.base.ID) || limits.CheckName("", h.base.ID) != nil {
			return api.Errorf(api.CodeBaseMismatch, `Give an earlier mainline commit as "base", or "".`,
				"the history of %s has no mainline commit %.80q", p.before.Parent.Name, h.base.ID)
		}
		h.base, h.lastDate = patch.CommitOf(mark.Path), mark.Date
	}
	h.last = h.base
	return nil
}

// take takes a chunk's lines, in the body's order.
func (h *historyPush) take(ctx context.Context, lines []file) error {
	for _, f := range lines {
		var err error
		if f.commit != nil {
			err = h.takeCommit(ctx, f)
		} else {
			err = h.takePatch(ctx, f)
		}
		if err != nil {
			return err
		}
	}
	return h.flush(ctx)
}

func (h *historyPush) takeCommit(ctx context.Context, f file) error {
	line := f.commit
	if h.current == nil || !h.current.Side {
		h.merge = newMerge()
	}
	h.current, h.currentDate = &patch.Commit{ID: line.id, Place: h.last.Place + 1, Side: line.isSide}, date.Unknown
	if f.Date > date.Of(h.push.out.begun.Add(mostAhead)) {
		f.Date = date.Unknown
	}
	if line.isSide {
		h.isChecked = h.isChecked && f.hasDate
		h.currentDate = f.Date
		return nil
	}
	if line.parent != h.last.ID || line.id == h.last.ID {
		return api.Errorf(api.CodeInvalidRequest, chainHint, "the parent of %.80q is %.80q, but the mainline commit before it is %q", line.id, line.parent, h.last.ID)
	}
	h.last, h.lastDate, h.chain = *h.current, max(h.lastDate, f.Date), h.chain.Then(line.id)
	text := h.last.MarkText()
	id, err := blob.Hash(text)
	if err != nil {
		return err
	}
	h.ready = append(h.ready, file{Entry: tree.Entry{Path: h.last.Mark(), Blob: id, Date: h.lastDate}, content: text, hasDate: true})
	return h.waiting.drain(ctx, func(patches []file, isSpooled bool) error {
		for _, f := range patches {
			if err := h.addPatch(ctx, f); err != nil {
				return err
			}
			h.merge.noteSideDate(cmp.Or(f.Date, h.lastDate))
		}
		if !isSpooled {
			return nil
		}
		return h.flush(ctx)
	})
}

func (h *historyPush) takePatch(ctx context.Context, f file) error {
	if h.current == nil {
		return api.Errorf(api.CodeInvalidRequest, chainHint, "the patch of %.100q follows no commit", f.Path)
	}
	if h.current.Side && h.kept[maphash.String(patchSeed, h.current.ID)] {
		h.merge.hasOldSide = true
		return nil
	}
	if !h.merge.note(*h.current, &f) {
		return api.Errorf(api.CodeInvalidRequest, "Give each commit once, and each of its paths once.", "%.80q has two patches to %.100q", h.current.ID, f.Path)
	}
	record := patch.Record{Commit: *h.current, First: *h.current}
	if h.heritage != nil {
		record.Push = h.push.last.GetNumber() + 1
		if !f.reference && !f.Oversized {
			record.Change = patch.Change(f.content)
			if h.push.header.Full && h.heritage.isRewrite && len(h.heritage.replaced) > 0 {
				h.heritage.changes.known[f.Blob] = record.Change
			}
		}
		if !h.current.Side {
			h.merge.markRepeats(&record, &f)
		}
	}
	// A sum tests each patch, so all of a file's must have one language and class: those of the path.
	f.Path, f.Date, f.Attributes = record.Key(f.Path), h.currentDate, 0
	if h.current.Side {
		return h.waiting.add(ctx, f)
	}
	return h.addPatch(ctx, f)
}

// addPatch takes a patch of the last mainline commit, or of one that it has merged.
func (h *historyPush) addPatch(ctx context.Context, f file) error {
	f.Date, f.hasDate = cmp.Or(f.Date, h.lastDate), true
	if h.heritage != nil && h.push.header.Full {
		record, arrived, err := h.heritage.recordFor(ctx, &f, h.putsRight && h.heritage.isFromBeforeRecords(h.last))
		if err != nil {
			return err
		}
		h.merge.followArrival(&record, patch.Path(f.Path), arrived)
		f.Path = record.Key(patch.Path(f.Path))
	}
	if f.Oversized {
		f.Blob = blob.Oversized(f.Path)
	}
	h.ready = append(h.ready, f)
	return nil
}

// flush gives the files that are ready to the ordinary push.
func (h *historyPush) flush(ctx context.Context) error {
	files, p := h.ready, h.push
	h.ready = nil
	if p.old.sweep {
		if err := p.old.markUnchanged(ctx, files); err != nil {
			return err
		}
	}
	return p.takeFiles(ctx, files)
}

// finish follows the last line. It checks where the chain ends, and gives that to the push's commit.
func (h *historyPush) finish(ctx context.Context, commit *wire.Commit) error {
	p := h.push
	switch {
	case h.current != nil && h.current.Side:
		return api.Errorf(api.CodeInvalidRequest, chainHint, "no mainline commit follows the side commit %.80q", h.current.ID)
	case h.last.ID == "" || h.last.ID != p.header.Commit && !p.header.Unfinished:
		return api.Errorf(api.CodeInvalidRequest, chainHint, "the mainline ends at %q, and not at %.80q", h.last.ID, p.header.Commit)
	}
	commit.Id = h.last.ID
	commit.History = &wire.HistoryEnd{
		Place: h.last.Place, Date: uint32(h.lastDate), Rewrites: p.before.Repo.Rewrites, BegunMs: p.out.begun.UnixMilli(), Unfinished: p.header.Unfinished,
	}
	commit.History.HasRecords = h.heritage != nil
	if h.isChecked {
		commit.History.Chain = h.chain[:]
	}
	h.landing = commit
	if !p.header.Full || h.base.Place == 0 && !h.leavesLeftovers() {
		return nil
	}
	return h.keepStored(ctx, commit.History)
}

// mayRewrite reports a push that gives a default branch a new commit, and doesn't vouch for a fast-forward.
func (p *push) mayRewrite() bool {
	return p.before.Parent == nil && p.header.Commit != p.last.GetId() && !p.header.FastForward
}

// historyCommitAfter returns api.PushResponse.HistoryCommit, for a push that has landed.
func historyCommitAfter(p *push) *string {
	switch state := cmp.Or(p.before.Parent, p.before.Repo).GetHistoryState(); {
	case p.history != nil:
		return &p.history.last.ID
	case state != nil && (p.sender.Owners == nil || !state.Rewritten && !p.mayRewrite()):
		return &state.Commit
	case state != nil, p.settings.GetHistory() != wire.HistorySetting_HISTORY_OFF:
		return new("")
	}
	return nil
}

// historyChainAfter returns api.PushResponse.HistoryChain, for a push that has landed.
func historyChainAfter(p *push) *string {
	if p.history == nil || p.history.heritage == nil {
		return nil
	}
	return new(repos.ChainOf(p.history.landing))
}
