package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge"
)

func TestAListingSpeaksForEachURLOfItsRepositories(t *testing.T) {
	parse := func(text string) remote {
		r, err := parseRemote(text)
		require.NoError(t, err)
		return r
	}
	org, err := forge.Open(forge.Gitea, "http://host:3000/git/acme", nil)
	require.NoError(t, err)
	api := &listing{Repo: forge.Repo{Path: "acme/api", SSHURL: "ssh://git@ssh.host:2222/acme/api.git"}}
	listed := []target{{remote: parse("http://host:3000/git/acme/api.git"), listed: api}}
	from := &source{label: org.String(), org: org}
	from.noteSSHFolders(listed)
	for url, want := range map[string]struct{ isListed, isCovered bool }{
		"http://host:3000/git/ACME/api":        {true, true},
		"ssh://git@ssh.host:2222/acme/api.git": {true, true},
		"ssh://git@host:2200/acme/api.git":     {true, true},
		"gitea@host:Acme/api.git":              {true, true},
		"ssh://git@ssh.host:2222/acme/hidden":  {false, true},
		"git@host:acme/hidden.git":             {false, true},
		"git@host:acme2/api.git":               {false, false},
		"git@other:acme/api.git":               {false, false},
		"http://host:4000/git/acme/api":        {false, false},
	} {
		require.Equal(t, want.isListed, listingsOf(listed).of(parse(url)) == api, url)
		require.Equal(t, want.isCovered, from.wouldList(parse(url)), url)
	}
}
