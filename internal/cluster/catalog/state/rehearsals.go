package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// RehearsedFiles is how many files a repository and its refs must have for each shard before shards rehearse its changes of access.
// Fewer take a shard under 5 ms, which is less than the second entry would.
const RehearsedFiles = 2048

// putOff reports whether a command would give a huge repository a Word that shards haven't rehearsed, and may wait for that.
// Nothing that a caller can see changes then. The result names the Word, whose reader list keeps its id until the horizon passes.
func (t *txn) putOff(cmd *wire.Command, result *wire.Result) bool {
	repo := t.hugeTarget(cmd)
	if repo == nil {
		return false
	}
	c, change := cmd.GetSetRepo(), &wire.Refiling{}
	if c != nil {
		change.Word = uint32(t.wordAfter(repo, c))
	}
	if change.Word == repo.Word {
		return false
	}
	for _, member := range append(t.refs(repo.Id), repo) {
		change.Repos = append(change.Repos, member.Id)
		if c.GetPublic() && !repo.Public && hasReplacedCommit(member) {
			result.Repo, result.PushNumber = member.Id, member.Acknowledged.Number // It would be opening until then, which makes two large steps.
		}
	}
	slices.Sort(change.Repos)
	if result.PushNumber == 0 && servesFor(cmd.Rehearsal.Done, change) {
		return false
	}
	result.ToRehearse = change
	return true
}

// servesFor reports whether shards can use a rehearsal, which may be nil, for a change. Refs that were made since are left to its step.
func servesFor(done, change *wire.Refiling) bool {
	isGone := func(repo uint32) bool {
		_, found := slices.BinarySearch(change.Repos, repo)
		return !found
	}
	return done != nil && done.Word == change.Word && !slices.ContainsFunc(done.Repos, isGone)
}

// hugeTarget returns the repository of a command that may be put off, if that is huge and the command won't be refused.
func (t *txn) hugeTarget(cmd *wire.Command) *wire.Repo {
	if cmd.Rehearsal == nil || cmd.Rehearsal.IsOver {
		return nil
	}
	set := cmd.GetSetRepo()
	if set == nil {
		set = &wire.SetRepo{Name: cmd.GetDeleteRepo().GetName()}
	}
	repo := t.repoNamed(set.Name)
	if repo == nil {
		return nil
	}
	files := t.refTotals(repo.Id).Files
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

// A removal of access must not be lost because its client or its gateway goes away during the rehearsal. So the log keeps a change that
// adds no readers, and lands it by itself when the time is up. That is an abandoned write like any other, and so undoes no later one.

func putOffKey(request []byte) key { return in(tablePutOff).raw(request) }

// keepRemoval takes a command that has just been put off.
func (t *txn) keepRemoval(cmd *wire.Command) {
	if c := cmd.GetSetRepo(); c == nil || t.couldUndoPush(c) {
		return
	}
	request := cmd.Rehearsal.Request
	if _, isKept := t.bytes(putOffKey(request)); !isKept {
		due := t.meta.AgeUs + uint64(limits.RehearsalTime.Microseconds())
		t.meta.PutOff = append(t.meta.PutOff, &wire.PutOff{Request: request, DueUs: due})
	}
	t.put(putOffKey(request), cmd)
}

// takeRemoval returns the command that is kept for a request, or nil, and keeps it no longer.
func (t *txn) takeRemoval(request []byte) *wire.Command {
	i := slices.IndexFunc(t.meta.PutOff, func(kept *wire.PutOff) bool { return bytes.Equal(kept.Request, request) })
	if i < 0 {
		return nil
	}
	cmd := &wire.Command{}
	t.get(putOffKey(request), cmd)
	t.delete(putOffKey(request))
	t.meta.PutOff = slices.Delete(t.meta.PutOff, i, i+1)
	return cmd
}

// landOverdue runs the oldest command that is kept, if it is due. Its result goes under the id of its request.
func (t *txn) landOverdue() {
	if len(t.meta.PutOff) == 0 || t.meta.PutOff[0].DueUs > t.meta.AgeUs || t.batch.Closed {
		return
	}
	request := t.meta.PutOff[0].Request
	cmd := t.takeRemoval(request)
	cmd.Id, cmd.Rehearsal = request, nil
	t.serial = len(t.batch.Commands)
	t.runCommand(cmd, t.judge)
}

// judgeAttempt is judge for a command that may be a later attempt of a request. Of all those and the one that is kept, only one lands.
func (t *txn) judgeAttempt(cmd *wire.Command, result *wire.Result) *api.Error {
	if cmd.Rehearsal.GetDone() == nil {
		return t.judge(cmd, result)
	}
	request, landed := cmd.Rehearsal.Request, &wire.Result{}
	if t.get(in(tableResult).raw(request), landed) && landed.Version != 0 {
		proto.Merge(result, landed)
		return nil
	}
	refusal := t.judge(cmd, result)
	if result.ToRehearse == nil && !result.Overtaken {
		t.takeRemoval(request)
	}
	return refusal
}
