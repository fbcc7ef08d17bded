//go:build integration

package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestGroupsOfRepositories(t *testing.T) {
	t.Parallel()
	chromium(t)
	c := harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1")
	for name, topics := range map[string][]string{"acme/pay-api": {"go", "payments"}, "acme/pay-web": {"payments"}, "acme/platform/ci": {"go"}} {
		require.NoError(t, c.Admin.PutRepo(t.Context(), name, contract.Settings{Public: true, Topics: topics}))
		harness.PushSearchable(t, c.Admin, contract.Push{Repo: name, Commit: "c1", Full: true, Files: []contract.File{{Path: "f", Content: "retry in " + name}}})
	}
	b := newTab(t, c.URL)
	b.open(search("retry"))
	b.typeInto(`[data-filter="repo"] input`, "acme/pay-*\r")
	b.expectTexts(".chip", "repo:acme/pay-*")
	b.expectCount(".result", 2)

	t.Log("A repository is chosen from the group, and doesn't widen it.")
	b.click(`[data-filter="repo"] a[title="repo:acme/pay-web"]`)
	b.expect("q.value", "retry repo:acme/pay-* repo:acme/pay-web")
	b.expectTexts(".result h2 .repo", "acme/pay-web")

	b.open(search("retry org:acme/platform"))
	b.expectTexts(".result h2 .repo", "acme/platform/ci")
	b.typeInto(`[data-filter="topic"] input`, "payments\r")
	b.expectTexts(".chip", "org:acme/platform", "topic:payments")
	b.expectSays("main", "has the topic payments")
	b.click(".chip")
	b.expectCount(".result", 2)
	b.screenshot("topic-filter")

	b.open("/repos")
	b.expectTexts(".topics a", "go", "payments", "payments", "go")
	b.fitsAPhone("topics")
	b.click(".topics a")
	b.expectTexts(".chip", "topic:go")
	b.expectCount(".result", 2)
}
