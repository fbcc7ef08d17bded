package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestRowsThatWereReadAheadHideNoWriteOfTheSameEntry(t *testing.T) {
	h := newHistory(t)
	firstPush := func(name string) *wire.Command {
		return &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: name, Commit: &wire.Commit{Id: "c1"}}}}
	}
	var commands []*wire.Command
	for i := range manyCommands {
		commands = append(commands, setReaders(fmt.Sprint("o/r", i), "user:ann"), firstPush(fmt.Sprint("o/r", i)))
	}
	h.write(&wire.Batch{}, commands...)
	require.EqualValues(t, manyCommands, h.Meta().Repos)
	require.EqualValues(t, 1, h.Meta().LastOwner)
}

func TestAnObjectIsNewOnlyUntilAnEntryHoldsIt(t *testing.T) {
	h := newHistory(t)
	bundle := h.newObject("bundle")
	push := &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "c1"}, Bundles: []*wire.BundleRef{{Object: bundle}}}}}
	for range 2 {
		h.view(func(v *View) { require.Equal(t, []string{bundle}, v.Objects.NewObjects(push)) })
	}
	h.write(&wire.Batch{}, push)
	h.view(func(v *View) { require.Empty(t, v.Objects.NewObjects(push)) })
}

func TestRowsThatWereReadAheadHideNoPushOfTheSameEntry(t *testing.T) {
	h := newHistory(t)
	var pending []uint64
	var commands []*wire.Command
	for i := range manyCommands {
		name := fmt.Sprint("o/r", i)
		pending = append(pending, h.push(name, "c1", 0))
		for number, commit := range []string{"c2", "c3"} {
			push := &wire.Accept{Name: name, Repo: h.repo(name).Id, PushNumber: uint64(1 + number), Commit: &wire.Commit{Id: commit}}
			commands = append(commands, &wire.Command{Kind: &wire.Command_Accept{Accept: push}})
		}
	}
	h.write(&wire.Batch{Publish: pending}, commands...)
	for i := range manyCommands {
		repo := h.repo(fmt.Sprint("o/r", i))
		require.Equal(t, []string{"c1", "c3"}, []string{repo.Indexed.Id, repo.Acknowledged.Id})
	}
}
