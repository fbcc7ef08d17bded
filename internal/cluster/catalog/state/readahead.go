package state

import "github.com/spur-search/spur/internal/wire"

// manyCommands take a millisecond to run, which pays for waking another core.
const manyCommands = 16

// storedRows are some rows as they were before the entry.
type storedRows struct {
	byKey map[string]knownRow
	err   error
}

// readAhead reads, on another core, the rows that an entry's commands are sure to ask for. In an import those are at random
// places in the database, and took a fifth of the fold's time. The caller must call next before each command.
func (t *txn) readAhead() (next func()) {
	commands := t.batch.Commands
	if len(commands) < manyCommands {
		return func() {}
	}
	ready, stored := make(chan storedRows, len(commands)), rows{from: t.stored}
	wanted := surelyReadBy(commands) // Here, since running a command changes it.
	go func() {
		for _, keys := range wanted {
			found := map[string]knownRow{}
			for _, k := range keys {
				value, exists := stored.read(k)
				found[string(k)] = knownRow{value: value, exists: exists}
			}
			ready <- storedRows{found, stored.err}
		}
	}()
	return func() {
		found := <-ready
		t.check(found.err)
		for k, row := range found.byKey {
			t.learn(k, row)
		}
	}
}

// surelyReadBy returns some keys for each command.
func surelyReadBy(commands []*wire.Command) [][]key {
	keys := make([][]key, len(commands))
	for i, cmd := range commands {
		keys[i] = []key{resultKey(cmd.Id)}
		if c := cmd.GetAccept(); c != nil && c.Repo == 0 && c.Parent == 0 {
			keys[i] = append(keys[i], nameKey(c.Name), ownerKey(OwnerOf(c.Name)))
		}
	}
	return keys
}

// learn takes a row as it was before the entry, unless that has read or written it already.
func (t *txn) learn(k string, stored knownRow) {
	if _, isKnown := t.known[k]; !isKnown {
		t.known[k] = stored
	}
}

// learnAbsent spares the reading of a row that no earlier entry can have written.
func (t *txn) learnAbsent(k key) { t.learn(string(k), knownRow{}) }
