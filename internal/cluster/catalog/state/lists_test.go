package state

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/scope"
	"github.com/spur-search/spur/internal/wire"
)

func (h *history) readablePage(user string, req *wire.ListReadableRequest, at time.Time) (page *wire.ListReadableResponse) {
	req.Credentials = &wire.Credentials{User: user}
	require.NoError(h.t, h.Read(func(v *View) (err error) {
		page, err = v.Search.ListReadable(context.Background(), req, at)
		return err
	}))
	return page
}

// writeUnseen applies an entry that searches don't see yet, as when shards are paused.
func (h *history) writeUnseen(id string, command *wire.Command) {
	command.Id = []byte(id)
	h.apply(h.Position().Next(encoded(&wire.Batch{Format: Format, TimeMs: dawn.UnixMilli(), Commands: []*wire.Command{command}})))
}

func TestListsShowWhatARepositorysOwnRowShows(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("o/late", "user:ann"), setReaders("o/quiet", "user:ann", "user:bob"))
	h.publish(h.push("o/late", "c1", 0))
	h.push("o/late", "c2", 0)
	h.write(&wire.Batch{}, setReaders("o/late", "user:ann", "user:bob"))
	h.writeUnseen("new", setReaders("o/new", "user:ann", "user:bob"))
	later := dawn.Add(13 * time.Second)

	type page interface {
		GetRepos() []*wire.Repo
		GetLagSeconds() map[uint32]float64
	}
	lists := map[*wire.Credentials]page{}
	for _, user := range []string{"ann", "bob"} {
		lists[&wire.Credentials{User: user}] = h.readablePage(user, &wire.ListReadableRequest{Limit: 10}, later)
	}
	require.NoError(t, h.Read(func(v *View) (err error) {
		lists[&wire.Credentials{Admin: true}], err = v.Search.ListRepos(&wire.ListReposRequest{Limit: 10}, later)
		require.NoError(t, err)
		for who, list := range lists {
			require.Len(t, list.GetRepos(), 3, who)
			require.Equal(t, map[uint32]float64{1: 13}, list.GetLagSeconds(), who)
			for _, listed := range list.GetRepos() {
				alone, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: who, Name: listed.Name}, later)
				require.NoError(t, err)
				if !who.Admin {
					alone.Repo.Readers = nil
				}
				require.Equal(t, encoded(alone.Repo), encoded(listed), who)
			}
		}
		return nil
	}))
}

func TestARenamedRepositoryKeepsItsPlaceInTheReadableList(t *testing.T) {
	rename := func(from, to string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: from, NewName: &to}}}
	}
	h := newHistory(t)
	for _, name := range []string{"o/b", "o/c", "o/d", "o/e", "o/f"} {
		h.write(&wire.Batch{}, setReaders(name, "user:ann"))
	}
	first := h.readablePage("ann", &wire.ListReadableRequest{Limit: 2}, dawn)
	rest := func() (names []string) {
		for _, repo := range h.readablePage("ann", &wire.ListReadableRequest{Limit: 10, After: first.Last, NamesAt: first.NamesAt}, dawn).Repos {
			names = append(names, repo.Name)
		}
		return names
	}
	h.write(&wire.Batch{}, rename("o/f", "o/a"), rename("o/b", "o/z"), setReaders("o/e", "user:bob"))
	require.Equal(t, []string{"o/d", "o/a"}, rest())

	h.write(&wire.Batch{SnapshotHorizon: h.Meta().Epoch})
	require.Equal(t, []string{"o/d", "o/z"}, rest(), "the old names are gone, and the list goes on by the new ones")
}

func TestAPrefixListsOnlyReadableNames(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("web/Gin", "user:ann"), setReaders("web/git", "user:bob"), setReaders("web/go", "user:ann"), setReaders("west/a", "user:ann"))
	list := func(owner, prefix string) (names []string) {
		for req := (&wire.ListReadableRequest{Owner: owner, Prefix: prefix, Limit: 1}); ; {
			page := h.readablePage("ann", req, dawn)
			for _, repo := range page.Repos {
				names = append(names, repo.Name)
			}
			if len(page.Last) == 0 {
				return names
			}
			req.After = page.Last
		}
	}
	check := func() {
		require.Equal(t, []string{"web/Gin", "web/go", "west/a"}, list("", "WE"))
		require.Equal(t, []string{"web/Gin"}, list("", "web/gi"))
		require.Equal(t, []string{"web/Gin"}, list("web", "web/gin"))
		require.Equal(t, []string{"web/Gin", "web/go"}, list("web", "w"))
		require.Empty(t, list("", "web/git"))
		require.Empty(t, list("west", "web/"))
	}
	check()
	// With this many, the names are walked, where before her repositories were sorted.
	for i := range 20 {
		h.write(&wire.Batch{}, setReaders(fmt.Sprint("other/", i), "user:ann"))
	}
	check()
}

// nameWalks counts the walks through the table of all names.
type nameWalks struct {
	pebble.Reader
	count int
}

func (w *nameWalks) NewIter(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	if bytes.HasPrefix(bounds.LowerBound, rows.In(rows.TableName)) {
		w.count++
	}
	return w.Reader.NewIter(bounds)
}

// walksForAGuess counts those that ann's guess at a hidden name of acme takes, if she can read 20 repositories of some owner.
func walksForAGuess(t *testing.T, annsOwner string) int {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("acme/merger", "user:bob"))
	for i := range 20 {
		h.write(&wire.Batch{}, setReaders(fmt.Sprint(annsOwner, "/", i), "user:ann"))
	}
	walks := new(nameWalks)
	require.NoError(t, h.Read(func(v *View) error {
		walks.Reader, v.rows = v.edition.rows, rows.NewReader(walks)
		page, err := v.Search.ListReadable(context.Background(), &wire.ListReadableRequest{Credentials: &wire.Credentials{User: "ann"}, Prefix: "acme/me", Limit: 1}, dawn)
		require.Empty(t, page.GetRepos())
		return err
	}))
	return walks.count
}

func TestAGuessAtAPrivateOwnersRepositoryWalksNoNames(t *testing.T) {
	require.Zero(t, walksForAGuess(t, "other"))
}

func TestAGuessAmongManyReadableRepositoriesWalksNoNames(t *testing.T) {
	require.Zero(t, walksForAGuess(t, "acme"))
}

func TestAPrefixAmongTooManyRepositoriesNeedsItsOwner(t *testing.T) {
	h := newHistory(t)
	commands := []*wire.Command{setReaders("acme/api", "user:ann")}
	for i := range limits.PrefixRepos {
		commands = append(commands, setReaders(fmt.Sprint("other/", i), "user:ann"))
	}
	h.write(&wire.Batch{}, commands...)
	err := h.Read(func(v *View) error {
		_, err := v.Search.ListReadable(context.Background(), &wire.ListReadableRequest{Credentials: &wire.Credentials{User: "ann"}, Prefix: "ac", Limit: 1}, dawn)
		return err
	})
	require.True(t, api.HasCode(err, api.CodeTooLarge), "%v", err)
	require.Len(t, h.readablePage("ann", &wire.ListReadableRequest{Prefix: "acme/", Limit: 1}, dawn).Repos, 1)
}

func TestAPageOfRepositoriesIsSmallHoweverManyReadersTheyHave(t *testing.T) {
	const repos = 40
	readers := []string{"user:ann"}
	for i := range 2000 {
		readers = append(readers, fmt.Sprintf("user:z%0200d", i))
	}
	h := newHistory(t)
	for i := range repos {
		h.write(&wire.Batch{}, setReaders(fmt.Sprint("o/", i), readers...))
	}
	page := h.readablePage("ann", &wire.ListReadableRequest{Limit: fold.MaxListed}, dawn)
	require.Len(t, page.Repos, repos)
	require.Less(t, page.SizeVT(), 100*repos)

	h.view(func(v *View) {
		byName, byID := 0, 0
		for req := (&wire.ListReadableRequest{Credentials: &wire.Credentials{Admin: true}, Limit: fold.MaxListed}); byName == 0 || len(req.After) > 0; {
			page, err := v.Search.ListReadable(context.Background(), req, dawn)
			require.NoError(t, err)
			require.Less(t, page.SizeVT(), 2*scope.MaxListedBytes)
			byName, req.After = byName+len(page.Repos), page.Last
		}
		for more := true; more; {
			page, err := v.Search.ListRepos(&wire.ListReposRequest{After: uint32(byID), Limit: fold.MaxListed}, dawn)
			require.NoError(t, err)
			require.Less(t, page.SizeVT(), 2*scope.MaxListedBytes)
			byID, more = byID+len(page.Repos), page.More
		}
		require.Equal(t, []int{repos, repos}, []int{byName, byID})
	})
}

func TestASuffixThinsAPageWithoutLengtheningIt(t *testing.T) {
	h := newHistory(t)
	h.write(&wire.Batch{}, setReaders("a/API", "user:ann"), setReaders("b/api", "user:bob"), setReaders("c/rapi", "user:ann"), setReaders("d/api", "user:ann"))
	req := &wire.ListReadableRequest{Suffix: "/Api", Limit: 2}
	for _, want := range []string{"a/API", "d/api"} {
		page := h.readablePage("ann", req, dawn)
		require.Len(t, page.Repos, 1)
		require.Equal(t, want, page.Repos[0].Name)
		req.After = page.Last
	}
	require.Empty(t, req.After)
}

func BenchmarkListForAHint(b *testing.B) {
	h := newHistory(b)
	for batch := range 20 {
		var commands []*wire.Command
		for i := range 500 {
			commands = append(commands, setReaders(fmt.Sprint("acme/r", i, "-", batch), "user:ann"))
		}
		h.write(&wire.Batch{}, commands...)
	}
	require.NoError(b, h.db.Flush())
	for _, suffix := range []string{"", "/r1-1"} {
		b.Run("suffix="+suffix, func(b *testing.B) {
			for b.Loop() {
				h.readablePage("ann", &wire.ListReadableRequest{Suffix: suffix, Limit: 1000}, dawn)
			}
		})
	}
}
