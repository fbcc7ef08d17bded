package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/patches"
)

// A history follows the commit that the server has acknowledged, and is a function of that commit's id. So it
// needs no proof of its own: whatever let readers have the commit covers it. The server withholds a history whose
// branch was rewritten, so a pusher that fails or dies here leaves nothing searchable that git has lost.

// AddHistoryFlag defines --history. The setting stays "" without it.
func AddHistoryFlag(flags *pflag.FlagSet, setting *api.History) {
	// It makes every commit's changes searchable. It is off because old commits hold secrets, and their patches have some six times the text of the
	// files. Turn it on to find when a line came or went. See journal/making-patches.md.
	flags.Func("history", "`WHO` may search past changes with type:diff: readers, public, or off, which deletes them", func(value string) error {
		*setting = api.History(value)
		if setting.Check() != nil {
			return errors.New("give off, readers or public")
		}
		return nil
	})
}

// HistoryResult describes the pushes of a history.
type HistoryResult struct {
	// Commits and Patches count those sent, and Bytes the content that was uploaded.
	Commits int   `json:"commits"`
	Patches int   `json:"patches"`
	Bytes   int64 `json:"bytes"`
	// Oversized counts the patches that have no lines for that reason, and LeftOut those whose paths the server can't take.
	Oversized int `json:"oversized,omitzero"`
	LeftOut   int `json:"left_out,omitzero"`
}

// LacksHistory reports a repository whose history is on, and isn't that of its git commit. The repository may be nil.
func LacksHistory(repo *api.Repo) bool {
	return repo != nil && repo.HistoryCommit != nil && isGitCommit(repo.AcknowledgedCommit) &&
		(repo.HistoryWithheld || *repo.HistoryCommit != repo.AcknowledgedCommit)
}

func isGitCommit(commit string) bool { return git.IsID(commit) && commit != api.NoCommit }

// narrowHistory comes before any content, and widenHistory after the branch's, which withholds a history that was rewritten.
func (p *pusher) narrowHistory(ctx context.Context) error {
	wanted := p.wantedHistory()
	if wanted == "" || wanted == api.HistoryPublic {
		return nil
	}
	err := p.setHistory(ctx, func(now api.History) bool { return now == api.HistoryPublic || now.On() && wanted == api.HistoryOff })
	if api.HasCode(err, api.CodeNotFound) {
		return nil
	}
	return err
}

func (p *pusher) widenHistory(ctx context.Context) error {
	wanted := p.wantedHistory()
	if !wanted.On() {
		return nil
	}
	if p.unproved {
		return p.source.errNotAdopted(p.before)
	}
	return p.setHistory(ctx, func(now api.History) bool { return now != wanted })
}

// wantedHistory is "" if the setting is to stay. A plain folder has no history to show.
func (p *pusher) wantedHistory() api.History {
	if p.source.hasSetHistory || !p.source.IsGit() && p.options.History.On() {
		return ""
	}
	return p.options.History
}

func (p *pusher) setHistory(ctx context.Context, isDue func(now api.History) bool) error {
	wanted := p.options.History
	for range maxAttempts {
		repo, err := p.client.Repo(ctx, p.source.Name)
		if err != nil || !isDue(repo.History) {
			return err
		}
		// A source that is about to take the repository over may narrow it. By the time that it widens, the repository must be its own.
		id := p.source.Identity
		id.TakeOver = id.TakeOver && !p.hasLanded
		if err := id.Check(ctx, p.client, repo); err != nil {
			return err
		}
		_, err = p.client.PatchRepoAt(ctx, repo.Name, repo.Version, api.RepoPatch{History: &wanted})
		switch {
		case api.HasCode(err, api.CodeForbidden):
			return api.Errorf(api.CodeForbidden, fmt.Sprintf("Have the admin run 'spur repo set --history=%s %s'. Pushes follow that with no flag.", wanted, repo.Name),
				"this token can't change who may search the history")
		case !api.HasCode(err, api.CodeChanged):
			return err
		case p.hasLanded:
			// The write may have landed unanswered, and have been taken back.
			if now, err := p.client.Repo(ctx, repo.Name); err != nil || now.History == wanted {
				return err
			}
			return api.Errorf(api.CodeChanged, "Run this again.", "the history of %s stays as it is, since someone has just changed its settings", repo.Name)
		}
	}
	return errors.New("others keep changing its settings")
}

// followHistory is the last step of a push. A caller that gives Base calls PushHistory itself.
func (p *pusher) followHistory(ctx context.Context, result *Result) {
	mayBeOn := p.hasHistory || p.options.History.On() || p.before != nil && p.before.History.On()
	if !mayBeOn || p.options.Base != nil {
		return
	}
	if local, isGit := p.source.content().(gitTree); isGit {
		result.History, result.HistoryErr = PushHistory(ctx, p.client, local.repo, *result, p.options.Wait)
	}
}

// isFastForward reports a commit that is known to continue the repository's, if that has a history to keep searchable.
func (p *pusher) isFastForward(ctx context.Context, base, commit string) bool {
	local, isGit := p.source.content().(gitTree)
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

// PushHistory brings a repository's history up to its commit, after a push of its default branch. It returns nil if the
// history is off, or is left to the pusher of a later commit that local lacks. An error that wraps patches.ErrIncomplete needs a whole clone.
func PushHistory(ctx context.Context, c *client.Client, local git.Repo, pushed Result, wait bool) (*HistoryResult, error) {
	h := historyPush{pusher: pusher{client: c}, local: local, pushed: pushed, wait: wait}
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
	return errors.Is(err, patches.ErrIncomplete) || api.HasCode(err, api.CodeTooLarge) || api.HasCode(err, api.CodeInvalidRequest)
}

type historyPush struct {
	pusher
	local  git.Repo
	pushed Result
	wait   bool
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
	if LacksHistory(repo) {
		err = h.sendSince(ctx, *repo.HistoryCommit)
	}
	// A push that adds nothing is the one way to wait that every pusher's token has.
	for err == nil && h.wait && !h.isSearchable {
		err = h.send(ctx, new(historyPart))
	}
	return true, err
}

func (h *historyPush) sendSince(ctx context.Context, have string) error {
	maker, err := patches.Open(ctx, h.local)
	if err != nil {
		return err
	}
	defer maker.Close()
	base, commits, err := maker.Since(ctx, have, h.header.Commit)
	if err != nil {
		return err
	}
	spool, err := maker.TempFile()
	if err != nil {
		return err
	}
	defer spool.Close()
	h.header.Base = &base
	part := &historyPart{spool: spool, send: func(full *historyPart) error { return h.send(ctx, full) }}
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
	answer, err := h.client.Push(ctx, client.Push{Header: header, Lines: part.lines(found.held, &sent), Wait: h.wait && !header.Unfinished})
	if err != nil {
		return markUnanswered(err)
	}
	h.header.Base, h.isSearchable = &last, answer.Searchable
	h.result.Commits += len(part.entries) - sent.Files
	h.result.Patches += sent.Files
	h.result.Bytes += sent.Bytes
	h.result.Oversized += sent.Oversized
	h.result.LeftOut += part.leftOut
	return nil
}
