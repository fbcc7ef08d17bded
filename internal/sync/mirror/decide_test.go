package mirror

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/wire"
)

const (
	apiURL  = "https://git.example/acme/api.git"
	someNow = 1000
)

var (
	apiOrigin = api.Origin{Place: "git.example/acme/api", Sync: "list", Runner: "here"}
	errDown   = errors.New("down")
)

// usualFacts are of a public repository at c1. The step has fetched c2, and has seen that anyone can.
func usualFacts(t *testing.T) facts {
	r, err := parseRemote(apiURL)
	require.NoError(t, err)
	return facts{
		target: target{name: "acme/api", remote: r, from: &source{id: "list"}},
		name:   "acme/api", origin: apiOrigin, public: true, syncs: []string{"list"}, epoch: 5, now: someNow,
		known:   state{Key: apiOrigin.Place, Name: "acme/api", Origin: apiOrigin, Commit: commitID(1), Remote: gate{Is: open}},
		repo:    &api.Repo{Name: "acme/api", Public: true, Source: apiOrigin.Place, Origin: apiOrigin, AcknowledgedCommit: commitID(1), Version: "1"},
		fetched: &fetched{head: commitID(2)},
		access:  map[string]verdict{apiURL: {access: forge.Anyone}},
		proofs:  map[proof]bool{}, identified: &identified{err: errDown},
	}
}

func noted(notes api.Notes) api.Origin {
	origin := apiOrigin
	origin.Notes = notes
	return origin
}

func (f *facts) needsLogin() { f.access[apiURL] = verdict{access: forge.Login} }

// openedByAdmin has it closed at the time 10, and public since.
func (f *facts) openedByAdmin() {
	f.needsLogin()
	f.known.Remote, f.repo.Origin = gate{Is: closed, Since: 10, Obeyed: 10}, noted(api.Notes{Closed: 10, Epoch: 5})
}

func TestDecisionsForATarget(t *testing.T) {
	closedNow := api.Notes{Closed: someNow, Epoch: 5}
	continuesC1, holdsC1 := proof{claim: continues, commit: commitID(1)}, proof{claim: holds, commit: commitID(1)}
	follows := push{storesID: true, isProved: true}
	former := apiOrigin
	former.Former = true
	for name, c := range map[string]struct {
		given func(*facts)
		want  action
	}{
		"a new commit":               {func(*facts) {}, follows},
		"nothing is fetched yet":     {func(f *facts) { f.fetched = nil }, fetch{}},
		"no stranger has tried yet":  {func(f *facts) { clear(f.access) }, tryAccess{apiURL}},
		"the fetch fails":            {func(f *facts) { f.fetched = &fetched{err: errDown} }, finish{errDown}},
		"the remote has closed":      {(*facts).needsLogin, change{origin: noted(closedNow), why: whyClosed}},
		"a stranger gets no verdict": {func(f *facts) { f.access[apiURL] = verdict{err: errDown} }, finish{errors.Join(errDown)}},
		"the host's word comes before the fetch": {
			func(f *facts) { f.fetched, f.known.Host = nil, gate{Is: closed} },
			change{origin: noted(api.Notes{Private: someNow, Epoch: 5}), why: whyClosed},
		},
		"it closed and opened unheard": {func(f *facts) { f.known.Host = gate{Is: open, Since: 9} }, change{origin: apiOrigin, why: whyClosed}},
		"the admin has opened it":      {func(f *facts) { f.openedByAdmin(); f.repo.Origin.Trusted, f.proofs[continuesC1] = true, true }, push{notes: closedNow, storesID: true, isProved: true}},
		"a backup has an ended choice": {
			func(f *facts) { f.openedByAdmin(); f.known.Remote = gate{Is: closed, Since: 20, Obeyed: 20} },
			change{origin: noted(closedNow), why: whyClosed},
		},
		"no record vouches for a backup's choice": {
			func(f *facts) { f.openedByAdmin(); f.known.Remote, f.epoch = gate{Is: closed}, 5+wire.GenerationGap },
			change{origin: noted(api.Notes{Closed: someNow, Epoch: 5 + wire.GenerationGap}), why: whyClosed},
		},
		"an outage is over": {
			func(f *facts) { f.repo.Public, f.known.HiddenVersion, f.fetched.head = false, "1", commitID(1) },
			change{public: true, origin: apiOrigin, why: "public again, as its remote is back unchanged"},
		},
		"an outage ends with another commit": {func(f *facts) { f.repo.Public, f.known.HiddenVersion = false, "1" }, push{storesID: true}},
		"it has readers":                     {func(f *facts) { f.repo.Readers = []string{"user:ann"} }, continuesC1},
		"it has readers, and another history": {
			func(f *facts) { f.repo.Readers, f.proofs[continuesC1] = []string{"user:ann"}, false },
			change{origin: former, why: "private, as another repository has its path"},
		},
		"it is new":                {func(f *facts) { f.repo, f.known.Name = nil, "" }, proof{claim: isUnseen}},
		"it is new and unseen":     {func(f *facts) { f.repo, f.known.Name, f.proofs[proof{claim: isUnseen}] = nil, "", true }, push{public: true, storesID: true, isProved: true}},
		"the admin has deleted it": {func(f *facts) { f.repo = nil }, follows},
		"a deletion is disproved":  {func(f *facts) { f.known.News.Fate, f.proofs[holdsC1] = deleted, true }, follows},
		"a deletion is confirmed":  {func(f *facts) { f.known.News.Fate, f.fetched = deleted, &fetched{err: errDown} }, remove{}},
		"it is set aside":          {func(f *facts) { f.known.News.Fate = setAside }, remove{}},
	} {
		f := usualFacts(t)
		c.given(&f)
		_, got := decide(f, mirroring)
		require.Equal(t, c.want, got, name)
	}
}

func TestDecisionsForRefs(t *testing.T) {
	newTag := git.Ref{Name: "refs/tags/v2", Commit: commitID(2)}
	plan := gitpush.RefPlan{Delete: []string{"refs/tags/v1"}, Push: []gitpush.RefUpdate{{Ref: newTag}}}
	inOrg := func(f *facts) { f.pushed, f.target.listed = nil, &listing{name: "acme/api"} }
	for name, c := range map[string]struct {
		given func(*facts)
		want  action
	}{
		"one tag has replaced another":    {func(*facts) {}, pushRefs{plan}},
		"the server is listed first":      {func(f *facts) { f.held, f.fetched, f.pushed = nil, nil, nil }, listRefs{}},
		"the default branch goes first":   {func(f *facts) { f.pushed = nil }, push{storesID: true, isProved: true}},
		"the host is asked before a push": {inOrg, relist{}},
		"and before a deletion":           {func(f *facts) { inOrg(f); f.fetched.refs = nil }, relist{}},
		"a stranger gets no verdict":      {func(f *facts) { f.pushed, f.access[apiURL] = nil, verdict{err: errDown} }, finish{errors.Join(errDown)}},
		"the source's listing has failed": {func(f *facts) { f.fetched.refs, f.fetched.refsErr = nil, errDown }, finish{errDown}},
		"the server's listing has failed": {func(f *facts) { f.held.err = errDown }, finish{errDown}},
		"that doesn't keep it public": {
			func(f *facts) { f.held.err = errDown; f.needsLogin() },
			change{origin: noted(api.Notes{Closed: someNow, Epoch: 5}), why: whyClosed},
		},
	} {
		f := usualFacts(t)
		require.NoError(t, f.selection.AddTags("*"))
		f.held = &heldRefs{onServer: []api.Ref{{Ref: "refs/tags/v1"}}}
		f.fetched = &fetched{head: commitID(1), refs: []git.Ref{newTag}}
		f.pushed = &pushed{origin: apiOrigin, commit: commitID(1), isProved: true}
		c.given(&f)
		_, got := decide(f, mirroring)
		require.Equal(t, c.want, got, name)
	}
}

func TestDecisionsForWhatHasLeft(t *testing.T) {
	for name, c := range map[string]struct {
		rules []rule
		given func(*facts)
		want  action
	}{
		"it is public":              {withdrawing, func(*facts) {}, forget{}},
		"it is private":             {withdrawing, func(f *facts) { f.public, f.repo.Public = false, false }, remove{}},
		"the admin has closed it":   {withdrawing, func(f *facts) { f.repo.Public = false }, empty{}},
		"the admin has opened it":   {withdrawing, (*facts).openedByAdmin, empty{}},
		"it has readers":            {withdrawing, func(f *facts) { f.repo.Readers = []string{"user:ann"} }, empty{}},
		"another has pushed it":     {withdrawing, func(f *facts) { f.repo.Origin.Sync = "" }, discard{}},
		"another source has it now": {withdrawing, func(f *facts) { f.repo.Origin.Place = "elsewhere" }, finish{}},
		"too many have left":        {holding, func(*facts) {}, finish{}},
		"its list can't be read":    {watching, func(*facts) {}, finish{}},
		"it has closed meanwhile":   {watching, (*facts).needsLogin, change{origin: noted(api.Notes{Closed: someNow, Epoch: 5}), why: whyClosed}},
	} {
		f := usualFacts(t)
		f.target, f.fetched, f.known.URL = target{from: f.target.from}, nil, apiURL
		c.given(&f)
		_, got := decide(f, c.rules)
		require.Equal(t, c.want, got, name)
	}
}
