package gitpush

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"github.com/spur-search/spur/api"
)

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

// HistoryFlag is what --history asks for.
//
// A standing flag is given again and again, by `spur sync`, `spur up` or a hook. It applies to a repository once for each new value,
// and never opens a history wider than the admin has. The server remembers both, so no lost record, restart or restore changes that.
type HistoryFlag struct {
	Value      api.History
	IsStanding bool
	// WasApplied is the caller's own memory of that. It counts only where the server has none, as for a flag that release 0.7 applied.
	WasApplied bool
}

// change returns what the flag does to a repository, which is nothing if it isn't due.
func (f HistoryFlag) change(repo *api.Repo) (patch api.RepoPatch) {
	switch {
	case f.Value == "":
	case !f.IsStanding:
		if f.Value != settingOf(repo) || repo.DefaultHistory != nil && f.Value != repo.ChosenHistory {
			patch.History = &f.Value
		}
	case repo.DefaultHistory == nil:
		if !f.WasApplied && f.Value != settingOf(repo) {
			patch.History = &f.Value
		}
	case *repo.DefaultHistory == f.Value:
	case f.WasApplied && *repo.DefaultHistory == "" && repo.ChosenHistory == "":
		patch.DefaultHistory = &f.Value
	case repo.ChosenHistory != "" && f.Value.IsWiderThan(repo.ChosenHistory):
		patch.DefaultHistory, patch.History = &f.Value, &repo.ChosenHistory
	default:
		patch.DefaultHistory, patch.History = &f.Value, &f.Value
	}
	return patch
}

// SettingAfter returns that of a repository, which may be nil, once the flag has had its effect.
func (f HistoryFlag) SettingAfter(repo *api.Repo) api.History {
	if repo == nil {
		return cmp.Or(f.Value, api.HistoryOff)
	}
	if patch := f.change(repo); patch.History != nil {
		return *patch.History
	}
	return settingOf(repo)
}

func settingOf(repo *api.Repo) api.History { return cmp.Or(repo.History, api.HistoryOff) }

// historyFlag has no Value if it would turn on a plain folder's history, which has nothing to show.
func (p *pusher) historyFlag() HistoryFlag {
	if !p.source.IsGit() && p.options.History.On() {
		return HistoryFlag{}
	}
	return HistoryFlag{
		Value: p.options.History, IsStanding: p.options.IsStanding || p.options.isFollowed,
		WasApplied: p.options.WasHistoryApplied || p.source.hasSetHistory,
	}
}

// narrowHistory comes before any content, and widenHistory after the branch's, which withholds a history that was rewritten.
func (p *pusher) narrowHistory(ctx context.Context) error {
	flag := p.historyFlag()
	if flag.Value == "" || flag.Value == api.HistoryPublic {
		return nil
	}
	err := p.setHistory(ctx, func(now, next api.History) bool { return now.IsWiderThan(next) })
	if api.HasCode(err, api.CodeNotFound) {
		return nil
	}
	return err
}

func (p *pusher) widenHistory(ctx context.Context) error {
	flag := p.historyFlag()
	switch {
	case flag.Value == "", p.before != nil && flag.IsStanding && flag.change(p.before) == (api.RepoPatch{}):
		return nil
	case !p.unproved:
		return p.setHistory(ctx, func(_, _ api.History) bool { return true })
	case flag.SettingAfter(p.before).On():
		return p.source.errNotAdopted(p.before)
	}
	return nil
}

func (p *pusher) setHistory(ctx context.Context, isDue func(now, next api.History) bool) error {
	flag := p.historyFlag()
	for range maxAttempts {
		repo, err := p.client.Repo(ctx, p.source.Name)
		if err != nil {
			return err
		}
		change, wanted := flag.change(repo), flag.SettingAfter(repo)
		if change == (api.RepoPatch{}) || !isDue(settingOf(repo), wanted) {
			return nil
		}
		// A source that is about to take the repository over may narrow it. By the time that it widens, the repository must be its own.
		id := p.source.Identity
		id.TakeOver = id.TakeOver && !p.hasLanded
		if err := id.Check(ctx, p.client, repo); err != nil {
			return err
		}
		_, err = p.client.PatchRepoAt(ctx, repo.Name, repo.Version, change)
		switch {
		case api.HasCode(err, api.CodeForbidden) && wanted == settingOf(repo):
			return nil
		case api.HasCode(err, api.CodeForbidden):
			return api.Errorf(api.CodeForbidden, fmt.Sprintf("Have the admin run 'spur repo set --history=%s %s'. Pushes follow that with no flag.", wanted, repo.Name),
				"this token can't change who may search the history")
		case !api.HasCode(err, api.CodeChanged):
			if err == nil && wanted != flag.Value {
				p.keptHistory = fmt.Sprintf("the history of %s stays at %s, as the admin has set it; only 'spur repo set --history' widens that", repo.Name, wanted)
			}
			return err
		case p.hasLanded && change.DefaultHistory == nil:
			// The write may have landed unanswered, and have been taken back.
			if now, err := p.client.Repo(ctx, repo.Name); err != nil || settingOf(now) == wanted {
				return err
			}
			return api.Errorf(api.CodeChanged, "Run this again.", "the history of %s stays as it is, since someone has just changed its settings", repo.Name)
		}
	}
	return errors.New("others keep changing its settings")
}
