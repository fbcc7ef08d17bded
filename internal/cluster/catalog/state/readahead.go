package state

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// manyCommands take a millisecond to run, which pays for waking another core.
const manyCommands = 16

// readAhead reads, on another core, the rows that an entry's commands are sure to ask for. In an import these rows are
// at random places in the database, and reading them took a fifth of the fold's time. The caller must call next before
// each command.
func (t *txn) readAhead() (next func()) {
	commands := t.entry.Batch.Commands
	if len(commands) < manyCommands {
		return func() {}
	}
	return t.rows.ReadAhead(surelyReadBy(commands))
}

// surelyReadBy returns some keys for each command.
func surelyReadBy(commands []*wire.Command) [][]rows.Key {
	keys := make([][]rows.Key, len(commands))
	for i, cmd := range commands {
		keys[i] = []rows.Key{resultKey(cmd.Id)}
		if c := cmd.GetAccept(); c != nil && c.Repo == 0 && c.Parent == 0 {
			keys[i] = append(keys[i], repos.KeysReadByPush(c.Name)...)
		}
	}
	return keys
}
