package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// RehearsedFiles is how many files a repository must have for each shard before shards rehearse its changes of access.
// Fewer take a shard under 5 ms, which is less than the second entry would.
const RehearsedFiles = 2048

// putOff reports whether a command would give a huge repository a Word that shards haven't rehearsed, and may wait for that.
// Nothing that a caller can see changes then. The result names the Word, whose reader list keeps its id until the horizon passes.
func (t *txn) putOff(cmd *wire.Command, result *wire.Result) bool {
	repo := t.hugeTarget(cmd)
	if repo == nil {
		return false
	}
	change := &wire.AccessChange{Repo: repo.Id}
	var awaited uint64
	if c := cmd.GetSetRepo(); c != nil {
		change.Word = uint32(t.wordAfter(repo, c))
		if c.GetPublic() && !repo.Public && hasReplacedCommit(repo) {
			awaited = repo.Acknowledged.Number // It would be opening until then, which makes two large steps.
		}
	}
	if change.Word == repo.Word || awaited == 0 && proto.Equal(change, cmd.Rehearsal.Done) {
		return false
	}
	result.ToRehearse, result.Repo, result.PushNumber = change, repo.Id, awaited
	return true
}

// hugeTarget returns the repository of a command that may be put off, if that is huge and the command won't be refused.
func (t *txn) hugeTarget(cmd *wire.Command) *wire.Repo {
	if cmd.Rehearsal == nil {
		return nil
	}
	set := cmd.GetSetRepo()
	if set == nil {
		set = &wire.SetRepo{Name: cmd.GetDeleteRepo().GetName()}
	}
	repo := t.repoNamed(set.Name)
	var files uint64
	for _, run := range repo.GetIndexed().GetTree() {
		files += run.Entries
	}
	if files < RehearsedFiles*uint64(t.meta.Cluster.Serving().Len()) {
		return nil
	}
	if _, refusal := t.repoToSet(set, cmd.Precondition); refusal != nil {
		return nil
	}
	return repo
}

// wordAfter returns the Word that a change would give a repository, but for any embargo that it would begin.
func (t *txn) wordAfter(repo *wire.Repo, c *wire.SetRepo) access.Word {
	changed := proto.CloneOf(repo)
	assign(&changed.Name, c.NewName)
	assignSettings(changed, c)
	word := t.wordOf(changed)
	t.letGoOfList(word)
	return word
}
