package gitpush_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
)

func TestWebURLOf(t *testing.T) {
	const azureLine = "?path=/a.go&version=GCC&_a=contents&line=7&lineEnd=7&lineStartColumn=1&lineEndColumn=1000"
	for remote, want := range map[string]string{
		"https://go.googlesource.com/x/tools":               "https://go.googlesource.com/x/tools/+/C/a.go#7",
		"git@github.com:acme/api.git":                       "https://github.com/acme/api/blob/C/a.go?plain=1#L7",
		"https://ann:secret@git.example.com/acme/api/":      "https://git.example.com/acme/api/blob/C/a.go?plain=1#L7",
		"ssh://git@gitlab.example.com:2222/a/b/c.git":       "https://gitlab.example.com/a/b/c/-/blob/C/a.go?plain=1#L7",
		"http://gitea.example.com:3000/acme/api.git":        "http://gitea.example.com:3000/acme/api/src/commit/C/a.go?display=source#L7",
		"https://ann@bitbucket.org/acme/api.git":            "https://bitbucket.org/acme/api/src/C/a.go#lines-7",
		"https://example.com/git/scm/acme/api.git":          "https://example.com/git/projects/acme/repos/api/browse/a.go?at=C#7",
		"ssh://git@ssh.github.com:443/acme/api.git":         "https://github.com/acme/api/blob/C/a.go?plain=1#L7",
		"git@altssh.bitbucket.org:acme/api.git":             "https://bitbucket.org/acme/api/src/C/a.go#lines-7",
		"ssh://git@bitbucket.example.com:7999/acme/api.git": "https://bitbucket.example.com/projects/acme/repos/api/browse/a.go?at=C#7",

		"git@github.com-work:acme/api": "", "git@github.com.work:acme/api": "", "git@work.github.com:acme/api": "", "git@gitlab.work:acme/api": "",
		"ssh://git@git.example.com:7999/acme/api.git": "",
		"": "", "/srv/git/api.git": "", "../acme/api": "", "file:///srv/git/api.git": "", `C:\git\acme\api`: "",
		"git@example.com:/srv/api.git": "", "ssh://git@example.com/srv/git/api.git": "", "ann@example.com:src/api": "", "git@work:acme/api": "",
		"https://ann:12/34@example.com/acme/api": "", "https://example.com/acme/api?token=secret": "",
		"https://example.com/api.git": "", "https://example.com/~ann/api.git": "", "ssh://ann@review:29418/tools/lint": "",

		"https://example.com/scm/~ann/notes.git":           "https://example.com/users/ann/repos/notes/browse/a.go?at=C#7",
		"https://go.googlesource.com/a/tools":              "https://go.googlesource.com/tools/+/C/a.go#7",
		"https://gerrit.example.com/a/tools/lint":          "https://gerrit.example.com/plugins/gitiles/tools/lint/+/C/a.go#7",
		"https://gerrit.example.com/r/lint":                "https://gerrit.example.com/r/plugins/gitiles/lint/+/C/a.go#7",
		"https://review.example.com/a/tools/lint":          "https://review.example.com/plugins/gitiles/tools/lint/+/C/a.go#7",
		"ssh://ann@review.example.com:29418/tools/lint":    "https://review.example.com/plugins/gitiles/tools/lint/+/C/a.go#7",
		"https://example.com/a/lint":                       "https://example.com/a/lint/blob/C/a.go?plain=1#L7",
		"https://org@dev.azure.com/org/My%20Bank/_git/api": "https://dev.azure.com/org/My%20Bank/_git/api" + azureLine,
		"git@ssh.dev.azure.com:v3/org/My%20Bank/api":       "https://dev.azure.com/org/My%20Bank/_git/api" + azureLine,
		"org@vs-ssh.visualstudio.com:v3/org/Bank/api":      "https://dev.azure.com/org/Bank/_git/api" + azureLine,
		"https://example.com/tfs/Default/Bank/_git/api":    "https://example.com/tfs/Default/Bank/_git/api" + azureLine,
	} {
		links := gitpush.WebURLOf(remote)
		require.Equal(t, want, links.Link("C", "a.go", 7), remote)
		require.Equal(t, want != "", gitpush.IsGuess(links), remote)
	}
}
