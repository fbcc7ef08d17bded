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
