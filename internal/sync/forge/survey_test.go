package forge

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/test/tier"
)

// No request leaves the process, whatever these say. The first has the form of GitHub's cloud.
const cloudURL, ownURL = "https://mock.ghe.com", "https://git.invalid"

var small = forgetest.Size{Users: 20, Groups: 7, Repos: 15}

func seeded(seed uint64) *mathrand.Rand { return mathrand.New(mathrand.NewPCG(seed, 0)) }

type mock interface {
	http.Handler
	CanRead(user, repo int64) bool
}

// hostOf reaches a mock as the account, or with its token if that is nil.
func hostOf(t *testing.T, m mock, account *Account, link string) *Host {
	kind, address := GitLab, ownURL+"/acme"
	switch m := m.(type) {
	case *forgetest.GitHub:
		kind, address = GitHub, map[bool]string{true: cloudURL, false: ownURL}[m.IsCloud]
	case *forgetest.GitLab:
		if m.IsAdmin {
			address = ownURL
		}
	}
	if account == nil {
		account = newAccount("token", func() string { return forgetest.Token })
	}
	account.network = forgetest.InMemory{Handler: m}
	org, err := Open(kind, address, account)
	require.NoError(t, err)
	host, err := NewHost([]*Org{org}, link)
	require.NoError(t, err)
	return host
}

func surveyOf(t *testing.T, host *Host) (*Survey, error) {
	rank, err := host.Check(t.Context())
	if err != nil {
		return nil, err
	}
	return host.Survey(t.Context(), rank)
}

func mustSurvey(t *testing.T, host *Host) *Survey {
	survey, err := surveyOf(t, host)
	require.NoError(t, err)
	return survey
}

func (s *Survey) admits(user, repo int64) bool {
	_, isAccount := s.Accounts[user]
	isIn := func(group string) bool { return group == Everyone || slices.Contains(s.Groups[group], user) }
	return isAccount && (slices.Contains(s.Repos[repo].Users, user) || slices.ContainsFunc(s.Repos[repo].Groups, isIn))
}

// fourHosts returns each kind of host, both as a cloud and as a company's own.
func fourHosts(seed uint64, size forgetest.Size, pageSize int) map[string]mock {
	cloudHub, server := forgetest.RandomGitHub(seeded(seed), size), forgetest.RandomGitHub(seeded(seed), size)
	cloudLab, ownLab := forgetest.RandomGitLab(seeded(seed), size), forgetest.RandomGitLab(seeded(seed), size)
	cloudHub.IsCloud, ownLab.IsAdmin = true, true
	cloudHub.PageSize, server.PageSize, cloudLab.PageSize, ownLab.PageSize = pageSize, pageSize, pageSize, pageSize
	return map[string]mock{"GitHub.com": cloudHub, "Enterprise Server": server, "GitLab.com": cloudLab, "own GitLab": ownLab}
}

func commonOf(m mock) *forgetest.Common {
	if hub, isHub := m.(*forgetest.GitHub); isHub {
		return &hub.Common
	}
	return &m.(*forgetest.GitLab).Common
}

func TestASurveyAdmitsExactlyThoseWhoCanRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := map[bool]int{}
		for seed := range uint64(30) {
			for name, m := range fourHosts(seed, small, 3) {
				survey := mustSurvey(t, hostOf(t, m, nil, ""))
				require.Empty(t, survey.Failed)
				for repo := range int64(small.Repos) {
					for user := range int64(small.Users) {
						canRead := m.CanRead(user+1, repo+1)
						outcomes[canRead]++
						require.Equal(t, canRead, survey.admits(user+1, repo+1), "%s, seed %d: user %d, repository %d", name, seed, user+1, repo+1)
					}
				}
			}
		}
		require.Greater(t, min(outcomes[true], outcomes[false]), 10_000)
	})
}

// The clock is a fake one, on which each request takes a fifth of a second.
func TestPassesOverALargeHostStayWithinItsRateLimit(t *testing.T) {
	tier.Integration(t)
	const every = 10 * time.Minute
	large := forgetest.Size{Users: 5000, Groups: 500, Repos: 10_000}
	for name, m := range fourHosts(1, large, 0) {
		if lab, isLab := m.(*forgetest.GitLab); isLab {
			for i := range lab.Projects {
				lab.Projects[i].CodeAccess = "enabled" // Any other costs no request.
			}
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				host := hostOf(t, m, nil, "")
				host.orgs[0].account.network = forgetest.InMemory{Handler: m, Latency: 200 * time.Millisecond}
				began := time.Now()
				survey := mustSurvey(t, host)
				took, requests, spent := time.Since(began), host.requests.Load(), commonOf(m).Spent
				t.Logf("%d requests in %s; counted against limits: %v", requests, took, spent)
				require.Len(t, survey.Repos, large.Repos)
				require.Less(t, max(took, host.Spent()), every)
				require.Less(t, max(spent["graphql"], spent["rest"])*int(time.Hour/every), 5000)
				// An admin's GitLab is asked as fast as it answers, and then obeyed.
				require.LessOrEqual(t, commonOf(m).Limited, map[string]int{"own GitLab": requestsAtOnce}[name])
				for repo := int64(1); repo < int64(large.Repos); repo += 97 {
					for user := int64(1); user < int64(large.Users); user += 101 {
						require.Equal(t, m.CanRead(user, repo), survey.admits(user, repo))
					}
				}
			})
		})
	}
}

func TestATokenThatLosesItsRankDuringASurveyGivesNone(t *testing.T) {
	for name, lose := range map[string]func(mock){
		"GitHub.com":        func(m mock) { m.(*forgetest.GitHub).Scopes = "public_repo, admin:org" },
		"Enterprise Server": func(m mock) { m.(*forgetest.GitHub).Users[0].Role = "MEMBER" },
		"GitLab.com":        func(m mock) { m.(*forgetest.GitLab).Groups[0].Members[1] = forgetest.Role{Level: 40} },
		"own GitLab":        func(m mock) { m.(*forgetest.GitLab).IsAdmin = false },
	} {
		synctest.Test(t, func(t *testing.T) {
			m := fourHosts(1, small, 0)[name]
			host := hostOf(t, m, nil, "")
			rank, err := host.Check(t.Context())
			require.NoError(t, err)
			lose(m)
			_, err = host.Survey(t.Context(), rank)
			require.Error(t, err, name)
			_, err = host.Check(t.Context())
			require.ErrorContains(t, err, "--permissions needs", name)
		})
	}
}

func TestAListingThatIsNotWholeGivesNoSurvey(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter){
		"it fails":          func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) },
		"it is short":       func(w http.ResponseWriter) { w.Header().Set("X-Total", fmt.Sprint(small.Repos)); fmt.Fprint(w, "[]") },
		"its total shrinks": func(w http.ResponseWriter) { w.Header().Set("X-Total", "3"); fmt.Fprint(w, "[]") },
		"it has no total":   func(w http.ResponseWriter) { fmt.Fprint(w, "[]") },
		"it is null":        func(w http.ResponseWriter) { fmt.Fprint(w, "null") },
		"it lacks a field":  func(w http.ResponseWriter) { fmt.Fprint(w, `[{"id": 4, "path_with_namespace": "acme/r4"}]`) },
		"it is rate-limited": func(w http.ResponseWriter) {
			w.Header().Set("Retry-After", "600")
			w.WriteHeader(http.StatusTooManyRequests)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := fourHosts(1, small, 3)["GitLab.com"]
			commonOf(m).Trouble = func(w http.ResponseWriter, r *http.Request) bool {
				isSecondPage := strings.HasSuffix(r.URL.Path, "/projects") && r.FormValue("page") == "2"
				if isSecondPage {
					answer(w)
				}
				return isSecondPage
			}
			_, err := surveyOf(t, hostOf(t, m, nil, ""))
			require.ErrorContains(t, err, "groups/acme/projects", name)
		})
	}
}

func TestAPartialErrorCostsOnlyItsTeamOrRepository(t *testing.T) {
	m := forgetest.RandomGitHub(seeded(1), small)
	host := hostOf(t, m, nil, "")
	whole := mustSurvey(t, host)
	m.Broken = map[string]bool{"Team:2": true, "Repository:3": true}
	survey := mustSurvey(t, host)
	require.ElementsMatch(t, []string{"team/2", "repo/3"}, slices.Collect(maps.Keys(survey.Failed)))
	require.Empty(t, survey.Groups["team/2"])
	require.Equal(t, &Grant{Created: whole.Repos[3].Created, Path: "acme/r3", IsPartial: true}, survey.Repos[3])
	require.Equal(t, whole.Repos[4].Users, survey.Repos[4].Users)

	for id := range small.Repos {
		m.Broken[fmt.Sprint("Repository:", id+1)] = true
	}
	_, err := surveyOf(t, host)
	require.ErrorContains(t, err, "over 10 teams and repositories fail")

	m.Broken = map[string]bool{"Organization:1": true}
	_, err = surveyOf(t, host)
	require.ErrorContains(t, err, "membersWithRole")

	m.Broken, m.BasePermission = nil, ""
	_, err = surveyOf(t, host)
	require.ErrorContains(t, err, "default_repository_permission")
}

func TestAGroupThatFailsMarksTheProjectsBelowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := forgetest.RandomGitLab(seeded(1), small)
		m.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != "/api/v4/groups/1" {
				return false
			}
			w.WriteHeader(http.StatusInternalServerError)
			return true
		}
		survey := mustSurvey(t, hostOf(t, m, nil, ""))
		require.Equal(t, []string{"group/1"}, slices.Collect(maps.Keys(survey.Failed)))
		for id, grant := range survey.Repos {
			require.Equal(t, m.Projects[id-1].CodeAccess != "disabled", grant.IsPartial)
		}
	})
}

func TestGraphQLsRateLimitIsObeyedThoughItsStatusIs200(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := forgetest.RandomGitHub(seeded(1), small)
		host, queries, pause := hostOf(t, m, nil, ""), 0, "30"
		m.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method != http.MethodPost {
				return false
			}
			queries++
			if queries > 1 {
				return false
			}
			w.Header().Set("Retry-After", pause)
			fmt.Fprint(w, `{"errors": [{"message": "You have exceeded a secondary rate limit."}]}`)
			return true
		}
		began := time.Now()
		require.Len(t, mustSurvey(t, host).Repos, small.Repos)
		require.GreaterOrEqual(t, time.Since(began), 30*time.Second)

		queries, pause = 0, "1800"
		for range 2 {
			_, err := surveyOf(t, host)
			require.ErrorIs(t, err, ErrLimited)
		}
		require.Equal(t, 1, queries)
		_, err := host.orgs[0].List(t.Context())
		require.NoError(t, err, "REST has a limit of its own")
	})
}

func TestAnAppReadsEachOrganisationThatHasInstalledIt(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	account, err := NewAppAccount(forgetest.AppID, tokenFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		m, made := forgetest.RandomGitHub(seeded(1), small), 0
		m.AppKey, m.AppPermissions = &key.PublicKey, map[string]string{"contents": "read", "metadata": "read", "members": "read", "administration": "read"}
		m.Trouble = func(_ http.ResponseWriter, r *http.Request) bool {
			made += strings.Count(r.URL.Path, "access_tokens")
			return false
		}
		host := hostOf(t, m, account, "")
		for _, pause := range []time.Duration{time.Minute, time.Minute, time.Hour} {
			time.Sleep(pause)
			login, err := host.orgs[0].Login(t.Context(), "acme/r1")
			require.NoError(t, err)
			require.Equal(t, "x-access-token:"+forgetest.Token, login.String())
		}
		require.Equal(t, 2, made, "a token is used for most of its hour")
		repos, err := host.orgs[0].List(t.Context())
		require.NoError(t, err)
		require.Len(t, repos, small.Repos)
		require.Len(t, mustSurvey(t, host).Repos, small.Repos)

		delete(m.AppPermissions, "members")
		_, err = surveyOf(t, host)
		require.ErrorContains(t, err, "can't read members")
	})
	_, err = Open(GitHub, "https://github.com", account)
	require.ErrorContains(t, err, "give each organisation's URL", "a stranger's organisation may have installed it")
	_, err = Open(GitHub, "https://github.com/acme", account)
	require.NoError(t, err)
	_, err = NewAppAccount(forgetest.AppID, tokenFile(t, "s3cret"))
	require.NotContains(t, err.Error(), "s3cret")
}

func TestAnAdvisorysForkIsClosedToOtherMembers(t *testing.T) {
	m := forgetest.RandomGitHub(seeded(1), small)
	m.BasePermission, m.Teams = "read", nil
	m.Users = []forgetest.GitHubUser{{Role: "ADMIN"}, {Role: "MEMBER"}, {Role: "MEMBER"}}
	m.Repos = []forgetest.GitHubRepo{{Visibility: "PRIVATE"}, {Visibility: "PRIVATE", Collaborators: []int64{2}, IsAdvisoryFork: true}}
	survey := mustSurvey(t, hostOf(t, m, nil, ""))
	require.True(t, survey.admits(1, 2), "an owner")
	require.True(t, survey.admits(2, 2), "a collaborator")
	require.False(t, survey.admits(3, 2), "another member")
	require.True(t, survey.admits(3, 1), "who reads the others")
}

func TestLinkedAccountsHaveTheirProvidersSubjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := fourHosts(1, small, 3)
		for name, link := range map[string]string{"GitHub.com": "saml", "GitLab.com": "group_saml", "own GitLab": "openid_connect"} {
			require.Equal(t, "sub-1", mustSurvey(t, hostOf(t, hosts[name], nil, link)).Accounts[1], name)
		}
		_, err := surveyOf(t, hostOf(t, hosts["own GitLab"], nil, "ldapmain"))
		require.ErrorContains(t, err, "no account is linked")
	})
}

func TestAHostsOwnURLCoversEveryOwner(t *testing.T) {
	account := newAccount("", nil)
	for address, folder := range map[string]string{
		"https://host": "", "https://host/": "", "https://host/git/*": "", "https://host/acme/": "acme/",
	} {
		for _, kind := range []Kind{Gitea, GitLab} {
			org, err := Open(kind, address, account)
			require.NoError(t, err)
			require.Equal(t, []string{strings.TrimRight(address, "/*"), folder}, []string{org.String(), org.Folder()})
		}
	}
}
