package ingest

import (
	"cmp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/wire"
)

// checkTarget checks what a header says of its repository and branch.
func checkTarget(header *api.PushHeader) error {
	parent, ref := api.SplitLongName(header.Repo)
	checked := header.Repo
	if ref == api.HistoryRef {
		checked = parent // No other request may name a history.
	}
	if err := limits.CheckRepoOrRef(checked); err != nil {
		return err
	}
	if (header.Unfinished || header.MayRepeat || header.Chain != nil) && ref != api.HistoryRef {
		return badLine(1, "Leave it out.", `only a push to a history may have "unfinished", "may_repeat" or "chain"`)
	}
	if ref != "" && (header.Branch != "" || header.TakeOver || header.DropRefs || header.KeepRefs || header.Settings != nil) {
		return api.Errorf(api.CodeInvalidRequest, "Send those with a push to "+parent+" itself.", `a push to a branch or tag takes no "branch", "take_over", "drop_refs", "keep_refs" or "settings"`)
	}
	if header.KeepRefs && header.DropRefs {
		return api.Errorf(api.CodeInvalidRequest, "Give one of them.", `"keep_refs" and "drop_refs" contradict each other`)
	}
	if header.Branch == "" {
		return nil
	}
	return api.CheckRef(api.BranchPrefix + header.Branch)
}

// checkEarly refuses a push that the catalog would refuse, as far as its header tells.
func (p *push) checkEarly() *api.Error {
	accept, before := p.newAccept(), p.before
	parent, ref := api.SplitLongName(p.header.Repo)
	var unvouched *api.Error
	if repo := cmp.Or(before.Parent, before.Repo); before.Format >= repos.EvidenceFormat {
		origins.KeepTrust(repo, accept, true)
		unvouched = origins.CheckEvidence(repo, before.Repo, accept)
	}
	switch {
	case ref == "":
		return cmp.Or(state.CheckCreates(before.Repo, accept), origins.CheckSource(before.Repo, accept), unvouched)
	case before.Parent == nil:
		return repos.ErrNoParent(parent)
	case ref == api.HistoryRef && before.Repo == nil:
		return repos.ErrNoHistory(parent)
	}
	// A full push's lines may be deletions, so its files are counted as they are read.
	return cmp.Or(origins.CheckRefSource(before.Repo, before.Parent, accept), unvouched, p.checkRefRoom(0))
}

// checkRefRoom refuses a push to a ref that would have too many files.
func (p *push) checkRefRoom(files uint64) *api.Error {
	if p.before.Parent == nil {
		return nil
	}
	room := repos.RefRoom{Cluster: p.before.Cluster, Own: p.before.RefTotals, AllFiles: p.before.AllRefFiles}
	return room.Check(p.header.Repo, p.before.Repo, files)
}

// refFiles returns Commit.files, once all operations are counted.
func (p *push) refFiles() uint64 {
	switch {
	case p.before.Parent == nil:
		return 0
	case p.header.Full:
		return p.present
	}
	return p.last.GetFiles() + uint64(p.adds) - uint64(p.removes)
}

// repeated returns the command of a push that repeats the last commit. If it gives the default branch
// another name, it is a new push of the same files, so that the name changes in its turn.
func (p *push) repeated() *wire.Accept {
	accept, last := p.newAccept(), p.last
	accept.Commit = &wire.Commit{Id: last.Id, Digest: last.Digest, Branch: p.header.Branch}
	accept.Repeat = p.header.Branch == "" || p.header.Branch == last.Branch
	if !accept.Repeat {
		accept.Commit.Tree, accept.Commit.Overlength, accept.Commit.Dated = last.Tree, last.Overlength, last.Dated
	}
	return accept
}
