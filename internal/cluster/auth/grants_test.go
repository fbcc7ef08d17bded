package auth

import (
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"
)

func TestACodeEndsAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider, _ := exampleProvider(t, exampleConfig(GitHub))
		grants, client := NewGrants(provider, ClientRules{}), HashToken("")
		back, err := url.Parse(grants.Allow(Grant{Client: client[:], Challenge: oauth2.S256ChallengeFromVerifier("v")}, Principal{}))
		require.NoError(t, err)
		params := url.Values{"grant_type": {"authorization_code"}, "code": back.Query()["code"], "code_verifier": {"v"}}
		_, _, err = grants.Redeem(params)
		require.NoError(t, err)
		time.Sleep(time.Minute + time.Second)
		_, _, err = grants.Redeem(params)
		require.ErrorContains(t, err, "expired")
	})
}

func TestUnsafeRulesForClientsAreRefused(t *testing.T) {
	require.NoError(t, ClientRules{Redirects: []string{"https://agent.example/back", "editor://auth/back"}, Documents: []string{"https://agent.example/id"}}.Check())
	for _, address := range []string{"http://agent.example/back", "JavaScript://a/%0aalert(1)", "//agent.example", "agent.example"} {
		require.Error(t, ClientRules{Redirects: []string{address}}.Check(), address)
		require.Error(t, ClientRules{Documents: []string{address}}.Check(), address)
	}
}
