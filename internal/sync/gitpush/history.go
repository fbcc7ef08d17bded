package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/patches"
)

// A history follows the commit that the server has acknowledged, and is a function of that commit's id. So it
// needs no proof of its own: whatever let readers have the commit covers it. The server withholds a history whose
// branch was rewritten, so a pusher that fails or dies here leaves nothing searchable that git has lost.
//
// The server has only its pushers' word for fast-forwards and parents. So each push compares the stored chain with git's, and
// sends the whole history if they differ. That also puts right one that an earlier release stored.

// HistoryResult describes the pushes of a history.
type HistoryResult struct {
	// Commits and Patches count those sent, and Bytes the content that was uploaded.
	Commits int   `json:"commits"`
	Patches int   `json:"patches"`
	Bytes   int64 `json:"bytes"`
	// Oversized counts the patches that have no lines for that reason, and LeftOut those whose paths the server can't take.
	Oversized int `json:"oversized,omitzero"`
	LeftOut   int `json:"left_out,omitzero"`
	// Chain is the history's api.Repo.HistoryChain. IsChecked says that it is git's, which a shallow clone can't tell.
	Chain     string `json:"-"`
	IsChecked bool   `json:"-"`
}

// LacksHistory reports a repository whose history is on, and isn't that of its git commit. The repository may be nil.
func LacksHistory(repo *api.Repo) bool {
	return repo != nil && repo.HistoryCommit != nil && isGitCommit(repo.AcknowledgedCommit) &&
		(repo.HistoryWithheld || *repo.HistoryCommit != repo.AcknowledgedCommit)
}

// DoubtsHistory is LacksHistory, and also reports a history whose chain is another than one that the caller has compared with git's.
func DoubtsHistory(repo *api.Repo, compared string) bool {
	return LacksHistory(repo) || repo != nil && repo.HistoryChain != nil && isGitCommit(repo.AcknowledgedCommit) && *repo.HistoryChain != compared
}

func isGitCommit(commit string) bool { return git.IsID(commit) && commit != api.NoCommit }

// followHistory is the last step of a push. A caller that gives Base calls PushHistory itself.
func (p *pusher) followHistory(ctx context.Context, result *Result) {
	result.KeptHistory = p.keptHistory
	mayBeOn := p.hasHistory || p.options.History.On() || p.before != nil && p.before.History.On()
	if !mayBeOn || p.options.Base != nil {
		return
	}
	if local, isGit := p.source.tree.(gitTree); isGit {
		result.History, result.HistoryErr = PushHistory(ctx, p.client, local.repo, *result, HistoryOptions{Wait: p.options.Wait})
	}
}

// followHistoryDespite is for a push whose default branch has landed, and whose refs have failed. They mustn't keep a watch from hearing of its commits.
func (p *pusher) followHistoryDespite(ctx context.Context, result *Result, ofRefs error) error {
	if ctx.Err() != nil {
		return ofRefs
	}
	p.hasLanded = true
	err := p.widenHistory(ctx)
	if err == nil {
		p.followHistory(ctx, result)
		err, result.HistoryErr = result.HistoryErr, nil
	}
	if err != nil {
		return fmt.Errorf("%w; %v", ofRefs, err) //nolint:errorlint // What the caller does next goes by the refs.
	}
	return ofRefs
}

// isFastForward reports a commit that is known to continue the repository's, if that has a history to keep searchable.
func (p *pusher) isFastForward(ctx context.Context, base, commit string) bool {
	local, isGit := p.source.tree.(gitTree)
	if !isGit || p.before == nil || !p.before.History.On() || !isGitCommit(base) || !isGitCommit(commit) || base == commit {
		return false
	}
	if local.repo.IsAncestor(ctx, base, commit) {
		return true
	}
	if p.options.WholeHistory == nil || !local.repo.IsShallow(ctx) {
		return false
	}
	whole, ok := p.options.WholeHistory(ctx, git.Ref{Commit: commit})
	return ok && whole.IsAncestor(ctx, base, commit)
}

// HistoryOptions adjusts PushHistory.
type HistoryOptions struct {
	// Wait returns only once the history is searchable.
	Wait bool
	// Checked is an earlier result's Chain, if that was checked. It spares git a walk of the whole mainline.
	Checked string
}

// PushHistory brings a repository's history up to its commit, after a push of its default branch. It returns nil if the
// history is off, or is left to the pusher of a later commit that local lacks. An error that wraps patches.ErrIncomplete needs a whole clone.
func PushHistory(ctx context.Context, c *client.Client, local git.Repo, pushed Result, options HistoryOptions) (*HistoryResult, error) {
	h := historyPush{pusher: pusher{client: c}, local: local, pushed: pushed, HistoryOptions: options}
	var isOn bool
	var err error
	for conflicts := 0; conflicts < maxAttempts; conflicts++ {
		sent := h.result.Commits
		err = Patiently(ctx, func() (err error) {
			isOn, err = h.attempt(ctx)
			return err
		})
		switch {
		case err == nil && !isOn:
			return nil, nil
		case err == nil:
			return &h.result, nil
		case api.HasCode(err, api.CodeMissingBlobs):
			h.uploadAll = true
		case api.HasCode(err, api.CodeBaseMismatch), api.HasCode(err, api.CodeNotFound):
		default:
			return nil, explainHistory(err)
		}
		if h.result.Commits > sent {
			conflicts = 0 // A busy branch interrupts a long import many times.
		}
	}
	return nil, explainHistory(err)
}

func explainHistory(err error) error {
	if errors.Is(err, patches.ErrIncomplete) {
		return fmt.Errorf("its branch is pushed, but its history needs a whole clone, as from 'git fetch --unshallow' with no filter: %w", err)
	}
	return fmt.Errorf("its branch is pushed, but not its history: %w", err)
}

// IsHopeless reports a failure of PushHistory that soon trying again won't mend.
func IsHopeless(err error) bool {
	isPastLimit := api.HasCode(err, api.CodeTooLarge) && api.RetryAfter(err) == 0
	return errors.Is(err, patches.ErrIncomplete) || isPastLimit || api.HasCode(err, api.CodeInvalidRequest)
}

type historyPush struct {
	pusher
	local  git.Repo
	pushed Result
	HistoryOptions
	result HistoryResult
	// header is that of the next push.
	header api.PushHeader
	// isSearchable is the last answer's word.
	isSearchable bool
}

func (h *historyPush) attempt(ctx context.Context) (isOn bool, _ error) {
	repo, err := h.client.Repo(ctx, h.pushed.Repo)
	if err != nil {
		return false, err
	}
	head := repo.AcknowledgedCommit
	if repo.HistoryCommit == nil || !isGitCommit(head) || head != h.pushed.Commit && !h.local.Holds(ctx, head) {
		return false, nil
	}
	h.header = api.PushHeader{Repo: api.LongName(repo.Name, api.HistoryRef), Commit: head, Base: &head, Origin: &h.pushed.Origin}
	h.isSearchable = false
	if DoubtsHistory(repo, h.Checked) {
		err = h.bringUpTo(ctx, repo)
	} else {
		h.result.Chain, h.result.IsChecked = h.Checked, true
	}
	h.header.Chain, h.header.MayRepeat = nil, false
	// A push that adds nothing is the one way to wait that every pusher's token has.
	for err == nil && h.Wait && !h.isSearchable {
		err = h.send(ctx, new(historyPart))
	}
	return true, err
}

// bringUpTo sends what a repository's history lacks of its commit, or all of it if the stored chain isn't git's.
func (h *historyPush) bringUpTo(ctx context.Context, repo *api.Repo) error {
	maker, err := patches.Open(ctx, h.local)
	if err != nil {
		return err
	}
	defer maker.Close()
	have := *repo.HistoryCommit
	h.header.Chain, h.result.IsChecked = repo.HistoryChain, true
	if repo.HistoryChain == nil || have == "" {
		return h.sendSince(ctx, maker, have)
	}
	h.result.Chain = *repo.HistoryChain
	if h.result.Chain != h.Checked {
		isOwn, err := h.compareChain(ctx, maker, have)
		if err == nil && !isOwn && h.result.Chain == api.UncheckedChain {
			// A history that is merely old goes on as it is, unless the clone can replace all of it. The first part would withhold it.
			if err = maker.CheckWhole(ctx, h.header.Commit); errors.Is(err, patches.ErrIncomplete) {
				isOwn, h.result.IsChecked, err = true, false, nil
			}
		}
		if err != nil {
			return err
		}
		if !isOwn {
			return h.sendSince(ctx, maker, "")
		}
	}
	if !LacksHistory(repo) {
		return nil
	}
	return h.sendSince(ctx, maker, have)
}

// compareChain reports whether the stored history, which ends at a commit, may be kept. If git lacks its commits, the result is marked as unchecked.
func (h *historyPush) compareChain(ctx context.Context, maker *patches.Maker, have string) (bool, error) {
	if !h.local.Holds(ctx, have) {
		h.result.IsChecked = !h.local.IsShallow(ctx) // The history is then sent from its root, or not at all.
		return true, nil
	}
	chain, err := maker.Chain(ctx, have)
	if errors.Is(err, patches.ErrIncomplete) {
		h.result.IsChecked = false
		return true, nil
	}
	return chain.String() == h.result.Chain, err
}

func (h *historyPush) sendSince(ctx context.Context, maker *patches.Maker, have string) error {
	base, commits, err := maker.Since(ctx, have, h.header.Commit)
	if err != nil {
		return err
	}
	h.header.MayRepeat = slices.ContainsFunc(commits, func(c patches.Commit) bool { return c.MayBeOld })
	if h.header.MayRepeat && h.header.Chain == nil { // Release 0.7 would store such a commit twice.
		return fmt.Errorf("%w (it doesn't show which commits were merged before)", patches.ErrIncomplete)
	}
	spool, err := maker.TempFile()
	if err != nil {
		return err
	}
	defer spool.Close()
	h.header.Base = &base
	part := &historyPart{spool: spool, marksMerged: h.header.Chain != nil, send: func(full *historyPart) error { return h.send(ctx, full) }}
	if err := maker.Each(ctx, commits, part); err != nil {
		return err
	}
	return h.send(ctx, part)
}

// send pushes a part, and makes its last commit the base of the next.
func (h *historyPush) send(ctx context.Context, part *historyPart) error {
	found, err := h.survey(ctx, change{full: true, files: part.files})
	if err != nil {
		return err
	}
	header, last := h.header, cmp.Or(part.last, *h.header.Base)
	header.Files, header.Unfinished = len(part.entries), last != header.Commit
	var sent Result
	answer, err := h.client.Push(ctx, client.Push{Header: header, Lines: part.lines(found.held, &sent), Wait: h.Wait && !header.Unfinished})
	if err != nil {
		return markUnanswered(err)
	}
	h.header.Base, h.isSearchable = &last, answer.Searchable
	if h.header.Chain != nil && answer.HistoryChain != nil {
		h.header.Chain, h.result.Chain = answer.HistoryChain, *answer.HistoryChain
	}
	h.result.Commits += len(part.entries) - sent.Files
	h.result.Patches += sent.Files
	h.result.Bytes += sent.Bytes
	h.result.Oversized += sent.Oversized
	h.result.LeftOut += part.leftOut
	return nil
}
