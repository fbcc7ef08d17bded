package forge

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

func newAppKey(t *testing.T) (public *rsa.PublicKey, file string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	return &key.PublicKey, string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
}

func TestAnAppsKeyMayHaveAByteOrderMark(t *testing.T) {
	_, file := newAppKey(t)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file)
	require.NoError(t, err)
	for _, text := range []string{"\ufeff" + file, wide} {
		_, err := NewAppAccount(forgetest.AppID, tokenFile(t, text))
		require.NoError(t, err)
	}
}

func TestAnOrganisationThatAnAppHasLostIsOnlyAPartThatFails(t *testing.T) {
	public, file := newAppKey(t)
	account, err := NewAppAccount(forgetest.AppID, tokenFile(t, file))
	require.NoError(t, err)
	m := forgetest.RandomGitHub(seeded(1), small)
	m.AppKey, m.AppPermissions = public, map[string]string{"contents": "read", "metadata": "read", "members": "read", "administration": "read"}
	account.network = forgetest.InMemory{Handler: m}
	var orgs []*Org
	for _, name := range []string{"deleted", "acme"} {
		org, err := Open(GitHub, ownURL+"/"+name, account)
		require.NoError(t, err)
		orgs = append(orgs, org)
	}
	survey := mustSurvey(t, &Host{orgs: orgs})
	require.Len(t, survey.Repos, small.Repos)
	require.Len(t, survey.Failed, 1)
	require.Contains(t, survey.Failed, OwnerPart("deleted"))

	_, err = surveyOf(t, &Host{orgs: orgs[:1]})
	require.ErrorContains(t, err, "isn't installed in deleted")
}

// twoGroups has acme, whose owner is user 1, and a subgroup with one private project.
func twoGroups(inTop, inSubgroup map[int64]forgetest.Role) *forgetest.GitLab {
	inTop[1] = forgetest.Role{Level: gitLabOwner}
	return &forgetest.GitLab{
		Users:    []forgetest.GitLabUser{{State: "active"}, {State: "active"}},
		Groups:   []forgetest.GitLabGroup{{Members: inTop}, {Parent: 1, Members: inSubgroup}},
		Projects: []forgetest.GitLabProject{{Group: 2, Visibility: "private", CodeAccess: "enabled"}},
	}
}

func TestAMemberWhomAGroupHasBannedReadsNothing(t *testing.T) {
	m := twoGroups(map[int64]forgetest.Role{2: {Level: 30}}, map[int64]forgetest.Role{2: {Level: 30}})
	require.True(t, mustSurvey(t, hostOf(t, m, nil, "")).admits(2, 1))
	m.Users[1].IsBanned = true
	require.False(t, mustSurvey(t, hostOf(t, m, nil, "")).admits(2, 1))
}

func TestGroupSAMLLinksAGuestWhoseRoleIsInASubgroup(t *testing.T) {
	m := twoGroups(map[int64]forgetest.Role{2: {Level: 10}}, map[int64]forgetest.Role{2: {Level: 30}})
	survey := mustSurvey(t, hostOf(t, m, nil, "group_saml"))
	require.True(t, survey.admits(2, 1))
	require.Equal(t, "sub-2", survey.Accounts[2])
}

func TestAnAppGetsANewTokenOnceItsLastIsRefused(t *testing.T) {
	public, file := newAppKey(t)
	account, err := NewAppAccount(forgetest.AppID, tokenFile(t, file))
	require.NoError(t, err)
	account.app.tokens["acme"] = installationToken{Token: "of-an-earlier-installation", Expires: time.Now().Add(time.Hour)}
	m := forgetest.RandomGitHub(seeded(1), small)
	m.AppKey = public
	org := hostOf(t, m, account, "").orgs[0]
	_, err = org.List(t.Context())
	require.ErrorContains(t, err, "401")
	_, err = org.List(t.Context())
	require.NoError(t, err)
}

func TestAMemberWithoutADemandedSecondFactorReadsNothing(t *testing.T) {
	for _, isDemanded := range []bool{false, true} {
		m := &forgetest.GitHub{
			Users:          []forgetest.GitHubUser{{Role: "ADMIN"}, {Role: "MEMBER", LacksSecondFactor: true, ManagesSecurity: true}, {Role: "MEMBER"}},
			Teams:          []forgetest.GitHubTeam{{Members: []int64{2}, Repos: []int64{1}}},
			Repos:          []forgetest.GitHubRepo{{Visibility: "PRIVATE", Collaborators: []int64{2}}},
			BasePermission: "read", Scopes: "repo, admin:org", NeedsSecondFactor: isDemanded,
		}
		survey := mustSurvey(t, hostOf(t, m, nil, ""))
		require.Equal(t, !isDemanded, survey.admits(2, 1))
		require.True(t, survey.admits(3, 1))
	}
}

func TestAnAccountThatGitLabBarsFromGitReadsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		user         forgetest.GitLabUser
		confirmation string
		reads        bool
	}{
		"locked":                   {forgetest.GitLabUser{State: "active", IsLocked: true}, "off", false},
		"unconfirmed":              {forgetest.GitLabUser{State: "active", IsUnconfirmed: true}, "hard", false},
		"none is asked to confirm": {forgetest.GitLabUser{State: "active", IsUnconfirmed: true}, "off", true},
	} {
		m := twoGroups(map[int64]forgetest.Role{2: {Level: gitLabReporter}}, nil)
		m.IsAdmin, m.Confirmation, m.Users[1], m.Projects[0].Visibility = true, test.confirmation, test.user, "internal"
		require.Equal(t, test.reads, mustSurvey(t, hostOf(t, m, nil, "")).admits(2, 1), name)
	}
}

func TestAGitLabUserWhoseExternalIsNullFailsNoSurvey(t *testing.T) {
	m := twoGroups(map[int64]forgetest.Role{}, nil)
	m.IsAdmin = true
	m.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/users") {
			return false
		}
		fmt.Fprint(w, `[{"id": 1, "state": "active", "external": null}]`)
		return true
	}
	require.Equal(t, []int64{1}, mustSurvey(t, hostOf(t, m, nil, "")).Groups[notExternal])
}
