package state

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/wire"
)

// manyCommands take a millisecond to run, which pays for waking another core.
const manyCommands = 16

// readAhead reads, on another core, the rows that an entry's commands and its published pushes will ask for. These rows are
// at random places in the database, and reading them took half of the fold's time. The caller must call next before
// each command, and once more after the last.
func (t *txn) readAhead() (next func()) {
	batch := t.entry.Batch
	if len(batch.Commands)+len(batch.Publish) < manyCommands {
		return func() {}
	}
	var groups [][]rows.Key
	for _, cmd := range batch.Commands {
		groups = append(groups, keysReadBy(cmd))
	}
	var published []rows.Key
	for _, seq := range batch.Publish {
		if push := t.pushes.Next(seq); push != nil {
			published = append(published, repos.Key(push.Push.Repo))
		}
	}
	return t.rows.ReadAhead(append(groups, published))
}

// keysReadBy returns some keys that a command reads unless it is refused.
func keysReadBy(cmd *wire.Command) []rows.Key {
	keys, push := []rows.Key{resultKey(cmd.Id)}, cmd.GetAccept()
	switch {
	case push == nil || push.Parent != 0:
		return keys
	case push.Repo != 0:
		return append(keysUnderID(push.Repo, push), resultKey(cmd.Id), repos.NameKey(push.Name))
	case push.Settings.GetPublic():
		keys = append(keys, audiences.ListedKey(0, repos.NameKey(push.Name)))
	}
	return append(keys, repos.KeysReadByPush(push.Name)...)
}

// keysUnderID returns the keys with a repository's id that a push to it reads.
func keysUnderID(repo uint32, push *wire.Accept) []rows.Key {
	keys := []rows.Key{repos.Key(repo), syncs.KeyOf(repo)}
	if tree := push.Commit.GetTree(); len(tree) > 0 {
		keys = append(keys, objects.RunHold(repo, tree[len(tree)-1]))
	}
	return keys
}

// skipReadsOfNew is called for a push that has created its repository. No earlier entry has used that id.
func (t *txn) skipReadsOfNew(repo uint32, push *wire.Accept) {
	for _, k := range keysUnderID(repo, push) {
		t.rows.LearnAbsent(k)
	}
}
