package mirror

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/forge"
)

var listedAPI = api.Origin{Place: "git.example/acme/api", HostID: "7", Created: 100}

// usualSurvey gives acme/api to team 1 and user 2. User 9 is disabled.
func usualSurvey() *forge.Survey {
	return &forge.Survey{
		Accounts: map[int64]string{1: "", 2: ""}, Groups: map[string][]int64{"team/1": {1, 9}}, Failed: map[string]error{},
		Repos: map[int64]*forge.Grant{7: {Created: 100, Path: "acme/api", Groups: []string{"team/1"}, Users: []int64{2, 9}}},
	}
}

func rightsIn(survey *forge.Survey, failedBefore ...string) *rights {
	return rightsOf(survey, naming{}, false, failedBefore, func(path string) string { return "git.example/" + path })
}

func TestDecisionsForReaders(t *testing.T) {
	const admins, team1, team2, user2, user3 = "user:ci", "team:host/team/1", "team:host/team/2", "user:host:2", "user:host:3"
	type given struct {
		*forge.Survey
		*facts
		failedBefore []string
	}
	repoFails := func(g *given) {
		g.Failed["repo/7"], g.Repos[7] = errDown, &forge.Grant{Created: 100, Path: "acme/api", IsPartial: true}
	}
	for name, c := range map[string]struct {
		change func(*given)
		// The repository begins with admins, team1, team2 and user3.
		want []string
	}{
		"it is listed":                   {func(*given) {}, []string{team1, admins, user2}},
		"it isn't listed":                {func(g *given) { clear(g.Repos) }, []string{admins}},
		"a restored host reuses its id":  {func(g *given) { g.Repos[7].Created++ }, []string{admins}},
		"another host has that id":       {func(g *given) { g.repo.Origin.Place = "other.example/acme/api" }, []string{admins}},
		"another has taken its path":     {func(g *given) { g.repo.Origin.Former = true }, []string{admins}},
		"it has moved since its fetch":   {func(g *given) { g.Repos[7].Path = "acme/service" }, []string{team1, admins}},
		"this mirror hasn't fetched it":  {func(g *given) { g.known = state{} }, []string{team1, admins}},
		"another repository fails":       {func(g *given) { g.Failed["repo/8"] = errDown }, []string{team1, admins}},
		"a team fails":                   {func(g *given) { g.Failed["team/2"] = errDown }, []string{team1, team2, admins}},
		"a team fails twice":             {func(g *given) { g.Failed["team/2"], g.failedBefore = errDown, []string{"team/2"} }, []string{team1, admins, user2}},
		"it fails":                       {repoFails, []string{team1, team2, admins, user3}},
		"it fails twice":                 {func(g *given) { repoFails(g); g.failedBefore = []string{"repo/7"} }, []string{admins}},
		"it fails twice and a team once": {func(g *given) { repoFails(g); g.failedBefore, g.Failed["team/5"] = []string{"repo/7"}, errDown }, []string{admins}},
	} {
		f := facts{repo: &api.Repo{Origin: listedAPI, Readers: []string{team1, team2, admins, user3}}, known: state{Origin: listedAPI}}
		g := given{Survey: usualSurvey(), facts: &f}
		c.change(&g)
		f.rights = rightsIn(g.Survey, g.failedBefore...)
		for _, rules := range [][]rule{revoking, granting} {
			if _, next := decide(f, rules); next != action(finish{}) {
				f.repo.Readers = next.(setReaders).readers
			}
			_, next := decide(f, rules)
			require.Equal(t, finish{}, next, name)
		}
		require.Equal(t, c.want, f.repo.Readers, name)
	}
}

func TestOnlyTheAdminsReadersKeepARepositoryThatHasLeft(t *testing.T) {
	for _, c := range []struct {
		reader        string
		copiesReaders bool
		want          action
	}{{"user:host:1", true, remove{}}, {"user:host:1", false, empty{}}, {"team:host/eng", true, empty{}}} {
		f := usualFacts(t)
		f.target, f.public, f.repo.Public = target{from: f.target.from}, false, false
		f.repo.Readers, f.copiesReaders = []string{c.reader}, c.copiesReaders
		_, got := decide(f, withdrawing)
		require.Equal(t, c.want, got, c)
	}
}

func TestAFailureThatMayHideAccountsSparesTheRoster(t *testing.T) {
	survey, roster := usualSurvey(), []string{"host:1", "host:3"}
	survey.Failed["repo/8"] = errDown
	r := rightsIn(survey)
	require.Equal(t, []string{"host:3"}, r.leaving(api.RosterTeam, roster))
	require.Empty(t, r.joining(api.RosterTeam, roster), "no one is admitted before all their rights are known")
	absent, gone := r.absences(roster, []string{"host:2", "host:4"})
	require.Equal(t, [][]string{{"host:3"}, {"host:4"}}, [][]string{absent, gone})

	survey.AccountsAreGrantees = true
	r = rightsIn(survey)
	require.Empty(t, r.leaving(api.RosterTeam, roster))
	_, gone = r.absences(roster, []string{"host:4"})
	require.Empty(t, gone)
}

func TestATeamThatKeepsFailingCostsNoOneTheirTokens(t *testing.T) {
	survey, hidden := usualSurvey(), []string{"host:3"}
	survey.Failed["team/8"], survey.AccountsAreGrantees = errDown, true
	r := rightsIn(survey, "team/8")
	require.Equal(t, hidden, r.leaving(api.RosterTeam, hidden), "the lease is renewed, so they mustn't read")
	_, gone := r.absences(hidden, hidden)
	require.Empty(t, gone)
}

func TestAnOrganisationThatIsDownCostsNoOneTheirTokens(t *testing.T) {
	survey, part, hidden := usualSurvey(), forge.OwnerPart("other"), []string{"host:3"}
	survey.Failed[part], survey.HasSilentOwner, survey.AccountsAreGrantees = errDown, true, true
	r := rightsIn(survey, part)
	require.Equal(t, hidden, r.leaving(api.RosterTeam, hidden), "the lease is renewed, so they mustn't read")
	_, gone := r.absences(hidden, hidden)
	require.Empty(t, gone)

	r = rightsOf(survey, naming{"east"}, false, []string{part}, func(path string) string { return "git.example/" + path })
	require.Empty(t, r.leaving(r.Accounts(), hidden), "other shares would delete their tokens")
	require.Equal(t, hidden, r.leaving(r.teamOf(forge.Everyone), hidden))

	survey.HasSilentOwner = false
	_, gone = rightsIn(survey, part).absences(hidden, hidden)
	require.Equal(t, hidden, gone, "an organisation that has ended keeps no tokens alive")
}

func TestAListingThatLacksManyRepositoriesIsDoubted(t *testing.T) {
	var repos []api.Repo
	for id := range 3 {
		repos = append(repos, api.Repo{Origin: api.Origin{Place: "git.example/acme/r", HostID: fmt.Sprint(10 + id)}, Readers: []string{"user:host:1"}})
		r := rightsIn(usualSurvey())
		r.doubtVanished(repos, 2)
		require.Equal(t, id == 2, r.doubt != nil)
	}
}

func TestOnlyAnAccountWithASubjectOfItsOwnIsLinked(t *testing.T) {
	require.Equal(t, map[int64]string{1: "host:oidc:Ada@example.com", 2: "host:oidc:ada@example.com"},
		userNames(map[int64]string{1: "Ada@example.com", 2: "ada@example.com", 3: "", 4: "twin", 5: "twin", 6: "a\nb"}, true))
}

func TestOnlyEventsOfAccessAskForAPassOfPermissions(t *testing.T) {
	for kind, want := range map[string]bool{"member": true, "membership": true, "organization": true, "team": true, "installation": true, "push": false} {
		require.Equal(t, want, mayChangeAccess(http.Header{"X-Github-Event": {kind}}, []byte("{}")), kind)
	}
	for name, want := range map[string]bool{"user_add_to_group": true, "user_remove_from_team": true, "project_update": true, "repository_update": false, "push": false} {
		require.Equal(t, want, mayChangeAccess(nil, fmt.Appendf(nil, `{"event_name": %q}`, name)), name)
	}
}

func TestAShareUndoesNoLaterChangeOfTheRoster(t *testing.T) {
	survey := &forge.Survey{Accounts: map[int64]string{1: "", 2: "", 5: ""}}
	r := rightsOf(survey, naming{"west"}, false, nil, placeOf)
	before, after := []string{"host:1", "host:2", "host:4"}, []string{"host:2", "host:3", "host:4"}
	r.keepRosterChanges(before, after)
	require.Equal(t, []string{"host:5"}, r.joining(api.RosterTeam, after), "another share has found the first disabled")
	require.Equal(t, []string{"host:4"}, r.leaving(api.RosterTeam, after), "and the third hired")
}

func TestSomeoneWhomASharesFailureHidesKeepsTheirTokensButNoPlace(t *testing.T) {
	accounts, hidden := []string{"host:1", "host:3"}, []string{"host:3"}
	survey := usualSurvey()
	survey.AccountsAreGrantees = true
	west := rightsOf(survey, naming{"west"}, false, nil, placeOf)
	survey.Failed["repo/8"] = errDown
	east := rightsOf(survey, naming{"east"}, false, []string{"repo/8"}, placeOf)
	require.Empty(t, east.leaving(east.Accounts(), accounts))

	west.noteOthers(map[string][]string{east.Accounts(): accounts, east.absentTeam(): east.hidden(accounts)})
	require.Equal(t, hidden, west.leaving(api.RosterTeam, accounts))
	_, gone := west.absences(accounts, hidden)
	require.Empty(t, gone)

	absent, _ := east.absences(accounts, accounts)
	require.Equal(t, hidden, absent, "whoever is found again is no longer absent")
}
