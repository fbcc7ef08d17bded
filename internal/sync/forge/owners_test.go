package forge

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/test/tier"
)

var enterpriseOwners = flag.Int("owners", 4, "how many organisations of 1,000 repositories TestAnEnterpriseIsReadWithinItsLimits has")

// appKey is short, since each request of an App's is signed with it.
var appKey = sync.OnceValues(func() (*rsa.PrivateKey, error) { return rsa.GenerateKey(rand.Reader, 1024) })

func hostOfEnterprise(t *testing.T, e http.Handler, latency time.Duration) *Host {
	key, err := appKey()
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	account, err := NewAppAccount(forgetest.AppID, file)
	require.NoError(t, err)
	account.network = forgetest.InMemory{Handler: e, Latency: latency}
	org, err := Open(GitHub, ownURL, account)
	require.NoError(t, err)
	host, err := NewHost([]*Org{org}, "")
	require.NoError(t, err)
	return host
}

// With -owners 1000 -v, it measures a million repositories.
func TestAnEnterpriseIsReadWithinItsLimits(t *testing.T) {
	tier.Integration(t)
	synctest.Test(t, func(t *testing.T) {
		e := forgetest.NewEnterprise(*enterpriseOwners, 1000)
		host, began := hostOfEnterprise(t, e, 200*time.Millisecond), time.Now()
		survey := mustSurvey(t, host)
		t.Logf("a survey takes %s", time.Since(began))
		require.Len(t, survey.Repos, e.Owners*e.ReposPerOwner)
		for repo := int64(10); repo < int64(len(survey.Repos)); repo += 330 {
			for _, user := range append(e.Members(e.TeamOf(repo)), 1, 2, 2+repo%int64(e.Users()-1)) {
				require.Equal(t, e.CanRead(user, repo), survey.admits(user, repo))
			}
		}
		began = time.Now()
		listed, err := host.orgs[0].List(t.Context())
		t.Logf("a first listing takes %s", time.Since(began))
		require.NoError(t, err)
		require.Len(t, listed, len(survey.Repos))
		require.Zero(t, e.Limited)
	})
}

// troubleFor has a function answer the GraphQL queries of some organisations.
func troubleFor(e *forgetest.Enterprise, answer func(http.ResponseWriter), owners ...string) {
	e.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
		isMeant := r.URL.Path == "/api/graphql" && slices.Contains(owners, forgetest.OwnerAsked(r))
		if isMeant {
			answer(w)
		}
		return isMeant
	}
}

func badGateway(w http.ResponseWriter) { w.WriteHeader(http.StatusBadGateway) }

func TestAnOrganisationThatFailsCostsOnlyItsOwnReaders(t *testing.T) {
	for name, spoil := range map[string]func(*forgetest.Enterprise){
		"it fails": func(e *forgetest.Enterprise) { troubleFor(e, badGateway, "o1") },
		"its limit is used up": func(e *forgetest.Enterprise) {
			troubleFor(e, func(w http.ResponseWriter) {
				w.Header().Set("Retry-After", "3000")
				w.WriteHeader(http.StatusTooManyRequests)
			}, "o1")
		},
		"its owner has suspended the App, with no rights left": func(e *forgetest.Enterprise) {
			e.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
				isMeant := strings.HasSuffix(r.URL.Path, "/1/access_tokens")
				if isMeant {
					w.WriteHeader(http.StatusForbidden)
				}
				return isMeant
			}
		},
		"the App has lost a right": func(e *forgetest.Enterprise) {
			e.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
				isMeant := strings.HasSuffix(r.URL.Path, "/1/access_tokens")
				if isMeant {
					fmt.Fprint(w, `{"token": "weak", "expires_at": "2100-01-01T00:00:00Z", "permissions": {"metadata": "read"}}`)
				}
				return isMeant
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := forgetest.NewEnterprise(3, 10)
			spoil(e)
			host, began := hostOfEnterprise(t, e, 0), time.Now()
			host.OwnerTimeout = 10 * time.Minute
			ctx := (&Pacer{Waits: true, OutlastsRefusals: true}).Context(t.Context())
			rank, err := host.Check(ctx)
			require.NoError(t, err, name)
			require.Equal(t, strings.Contains(name, "right"), rank.Doubt() != nil, name)
			survey, err := host.Survey(ctx, rank)
			require.NoError(t, err, name)
			require.Less(t, time.Since(began), time.Minute, "%s, and the others have waited for it", name)
			require.Equal(t, []string{OwnerPart("o1")}, slices.Collect(maps.Keys(survey.Failed)), name)
			require.True(t, survey.HasSilentOwner, name)
			for repo := int64(1); repo <= 30; repo++ {
				for user := range int64(e.Users()) {
					require.Equal(t, repo > 10 && e.CanRead(user+1, repo), survey.Repos[repo] != nil && survey.admits(user+1, repo), name)
				}
			}
		})
	}
}

// With seats for no one, it would empty the other groups that are invited to its projects.
func TestAGroupWhoseSeatsAreNotListedShutsNoOneOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lab := hourlyGitLab(small, 400)
		lab.Trouble = func(w http.ResponseWriter, _ *http.Request) bool { badGateway(w); return true }
		reading := &gitLabReading{found: newFindings(), api: hostOf(t, lab, nil, "").rest("")}
		seats, err := reading.readSeats(t.Context(), []string{"west"})
		require.NoError(t, err)
		require.Contains(t, reading.found.Failed, OwnerPart("west"))
		require.Empty(t, seats)
	})
}

func TestOneInstallationsLimitStopsNoOthersListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := forgetest.NewEnterprise(3, 10)
		e.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
			isMeant := strings.HasSuffix(r.URL.Path, "/orgs/o1/repos")
			if isMeant {
				w.Header().Set("Retry-After", "3000")
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return isMeant
		}
		listed, err := hostOfEnterprise(t, e, 0).orgs[0].List(new(Pacer).Context(t.Context()))
		require.Len(t, listed, 20)
		var unlisted *UnlistedError
		require.ErrorAs(t, err, &unlisted)
		require.Equal(t, []string{"o1"}, unlisted.Owners())
	})
}

func TestManyOrganisationsThatFailAreAHostThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := forgetest.NewEnterprise(maxFailedParts+2, 1)
		var failing []string
		for i := range maxFailedParts + 1 {
			failing = append(failing, fmt.Sprint("o", i+2))
		}
		troubleFor(e, badGateway, failing...)
		_, err := surveyOf(t, hostOfEnterprise(t, e, 0))
		require.ErrorContains(t, err, "organisations fail")
	})
}

func TestARepositoryThatTwoOrganisationsListHasFailed(t *testing.T) {
	all := newFindings()
	for _, path := range []string{"old/r", "new/r"} {
		one := newFindings()
		one.Repos[7] = &Grant{Path: path}
		all.merge(one)
	}
	require.ErrorContains(t, all.Failed[RepoPart(7)], "has moved")
}
