package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/lab/corpus"
)

// accessChange is a way to let a stranger read a private repository.
type accessChange struct {
	// key names what the change writes, or is "" if it doesn't suit the repository.
	key func(p *Player, repo *corpus.Repo) string
	// set grants access to the guest, or with guest "" puts back what the corpus has.
	set func(ctx context.Context, server *client.Client, repo *corpus.Repo, guest string) error
}

var accessChanges = []accessChange{
	{ // A reader is added, or the repository becomes public.
		key: func(_ *Player, repo *corpus.Repo) string { return "settings " + repo.Name },
		set: func(ctx context.Context, server *client.Client, repo *corpus.Repo, guest string) error {
			settings := repo.Settings()
			if guest != "" && flips(repo) {
				settings.Public = true
			} else if guest != "" {
				settings.Readers = append(settings.Readers, "user:"+guest)
			}
			return server.PutRepo(ctx, repo.Name, settings)
		},
	},
	{ // A member joins the owner's team.
		key: func(p *Player, repo *corpus.Repo) string {
			if flips(repo) || !p.part.owns(int(xxhash.Sum64String(repo.Owner.Name)>>33)) {
				return ""
			}
			return "team " + repo.Owner.Name
		},
		set: func(ctx context.Context, server *client.Client, repo *corpus.Repo, guest string) error {
			team := repo.Owner.Team()
			if guest != "" {
				team.Members = append(team.Members, guest)
			}
			return server.PutTeam(ctx, team.Name, team.Members)
		},
	},
}

func (p *Player) reserveChange(random *rand.Rand) (change accessChange, repo *corpus.Repo, release func()) {
	for _, i := range random.Perm(len(accessChanges)) {
		change = accessChanges[i]
		repo, release = p.reserve(random, func(repo *corpus.Repo) string {
			if repo.Public {
				return ""
			}
			return change.key(p, repo)
		})
		if repo != nil {
			break
		}
	}
	return change, repo, release
}

// grantAndRevoke lets a new user read a repository and then stops them, and
// checks each change with the very next search. No other caller's rights change,
// but for those to a repository that flips.
func (p *Player) grantAndRevoke(ctx context.Context, random *rand.Rand, due time.Time) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	change, repo, release := p.reserveChange(random)
	if repo == nil {
		p.record(Sample{Due: due, Class: ClassSettings, Outcome: OutcomeDropped}, nil)
		return
	}
	guest := fmt.Sprintf("guest-%x", random.Uint64())
	token, err := p.Token(ctx, guest)
	if err != nil {
		release()
		p.finish(ClassSettings, due, err)
		return
	}
	time.Sleep(time.Until(due))
	// A write that had to be repeated may yet land a second time, out of order. After
	// one, nothing is certain about this repository, so it stays reserved.
	certain := true
	for _, step := range []struct {
		guest string
		right Right
	}{{guest, Granted}, {"", Denied}} {
		attempts, began := 0, time.Now()
		err := p.Admin(ctx, func(ctx context.Context, server *client.Client) error {
			attempts++
			return change.set(ctx, server, repo, step.guest)
		})
		p.finish(ClassSettings, due, err)
		certain = certain && err == nil && attempts == 1
		right := step.right
		if right == Granted && time.Since(began) >= limits.GrantWaitTime {
			right = Pending
		}
		if certain {
			p.search(ctx, p.guestSearch(repo, token, right), time.Now())
		}
		due = time.Now()
	}
	if certain {
		release()
	}
}

func (h *Host) guestSearch(changed *corpus.Repo, token string, right Right) Search {
	s := h.plantSearch(changed.Index)
	s.Class, s.Token = ClassAccess, token
	s.Readable = func(repo *corpus.Repo) Right {
		switch {
		case repo.Index == changed.Index:
			return right
		case !repo.Public && repo.Owner.Name == changed.Owner.Name && right != Denied:
			return Changing // The guest may have joined the owner's team.
		}
		return Stranger(repo)
	}
	return s
}
