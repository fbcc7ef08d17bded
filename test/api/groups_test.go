//go:build integration

package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

func TestGroupsOfRepositories(t *testing.T) {
	inWorlds(t, map[string]func(*world){
		"globs, subgroups and topics": selectsGroups,
		"topics are settings":         topicsAreSettings,
		"a cursor keeps its set":      cursorKeepsItsGroup,
		"hidden looks absent":         hiddenGroupLooksAbsent,
		"branches and tags":           groupsHaveRefs,
	})
}

func selectsGroups(w *world) {
	for _, repo := range []string{"pay-api", "Pay-Web", "pay", "platform/ci/runner", "platformer"} {
		w.push(repo, files{"f": "word\n"})
	}
	w.patch("pay-api", contract.Patch{"topics": []string{w.owner, "go"}})
	w.patch("platformer", contract.Patch{"topics": []string{w.owner}})
	w.finds(`word repo:@/PAY-*`, "pay-api/f:1", "Pay-Web/f:1")
	w.finds(`word repo:@/{pay,*runner}`, "pay/f:1", "platform/ci/runner/f:1")
	w.finds(`word repo:"@/pay-*"`)
	w.finds(`org:@/platform`, "platform/ci/runner/f")
	w.finds(`word topic:@`, "pay-api/f:1", "platformer/f:1")
	w.finds(`word topic:@ -topic:go`, "platformer/f:1")
	w.finds(`word org:@ NOT (topic:@ OR repo:@/pay*)`, "platform/ci/runner/f:1")
	require.Empty(w, w.search(`word topic:@ repo:@/pay-*`).Hint)
}

func topicsAreSettings(w *world) {
	w.push("r", files{"f": "word\n"})
	w.patch("r", contract.Patch{"topics": []string{w.owner, w.owner}})
	w.patch("r", contract.Patch{"stars": 3})
	w.rename("r", "s")
	w.finds(`topic:@`, "s/f")
	for _, topics := range [][]string{{"Go"}, {"a b"}, {""}, {strings.Repeat("a", 256)}, strings.Split("abcdefghijklmnopqrstu", "")} {
		w.refused(w.admin.PatchRepo(w.Context(), w.name("s"), contract.Patch{"topics": topics}), "invalid_request", topics)
	}
	w.finds(`topic:@`, "s/f")
	w.create("s")
	w.finds(`topic:@`)
}

func cursorKeepsItsGroup(w *world) {
	for _, repo := range []string{"in-a", "in-b", "out"} {
		contents := files{}
		for i := range 5 {
			contents[fmt.Sprint("f", i)] = fmt.Sprintln("word", repo, i)
		}
		w.push(repo, contents)
	}
	w.patch("in-a", contract.Patch{"topics": []string{w.owner}})
	w.patch("in-b", contract.Patch{"topics": []string{w.owner}})
	searches := []contract.Search{{Query: "word topic:@", Limit: 3}, {Query: "word repo:@/in-*", Limit: 3}}
	var want [][]contract.Result
	for i := range searches {
		want = append(want, w.walk(searches[i])[3:])
		searches[i].Cursor = w.page(searches[i]).Cursor
	}
	w.patch("in-a", contract.Patch{"topics": []string{}})
	w.patch("out", contract.Patch{"topics": []string{w.owner}})
	w.rename("in-b", "moved")
	w.rename("out", "in-c")
	blobs := func(results []contract.Result) (ids []string) {
		for _, result := range results {
			ids = append(ids, result.Blob)
		}
		return ids
	}
	for i, search := range searches {
		require.Len(w, want[i], 7)
		require.Equal(w, blobs(want[i]), blobs(w.walk(search)), search.Query)
	}
	w.finds(`path:f0 topic:@`, "moved/f0", "in-c/f0")
}

func hiddenGroupLooksAbsent(w *world) {
	w.push("mine", files{"f": "word\n"})
	answers := func() (all []string) {
		for _, query := range []string{"repo:@/secret-*", "repo:secret-@*", "org:@/secret-group", "repo:@/secret-group", "topic:@", "-topic:@ org:@", "repo:@/*"} {
			page := w.search("word " + query)
			all = append(all, fmt.Sprint(query, w.describe(page.Results), page.Hint, page.Shards, page.Reasons))
		}
		return all
	}
	before := answers()
	require.Contains(w, before[0], "No repository that you can read matches")
	require.Contains(w, before[4], "No repository that you can read has the topic")
	for _, repo := range []string{"secret-" + w.owner, "secret-group/b"} {
		w.put(repo, contract.Settings{Topics: []string{w.owner}})
		w.push(repo, files{"f": "word " + repo})
	}
	require.Equal(w, before, answers())
}

func groupsHaveRefs(w *world) {
	for _, repo := range []string{"in", "out"} {
		w.push(repo, files{"f": "word new\n"})
		w.send(contract.Push{Repo: w.name(repo) + ":refs/tags/v1", Commit: "old", Full: true, Files: files{"f": "word old\n"}.list()})
	}
	w.patch("in", contract.Patch{"topics": []string{w.owner}})
	w.finds(`word topic:@`, "in/f:1")
	w.finds(`word topic:@ ref:*`, "in/f:1", "in:refs/tags/v1/f:1")
	w.finds(`word repo:@/* -topic:@ ref:v1`, "out:refs/tags/v1/f:1")
	for query, want := range map[string]string{"topic:@": "in", "org:@ -topic:@": "out"} {
		count, err := w.user.CountBy(w.Context(), "ref", w.expand("old ref:* "+query))
		require.NoError(w, err)
		var groups []string
		for _, group := range count.Groups {
			groups = append(groups, fmt.Sprint(group.Name, " ", group.Files))
		}
		require.ElementsMatch(w, []string{w.name(want) + " 0", w.name(want) + ":refs/tags/v1 1"}, groups)
	}
}
