package checker

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

const (
	// markerPath changes in every push, so one search shows the commit of every repository.
	markerPath = "COMMIT.go"
	// sharedContents is about two for each repository, so that blobs lose and regain their last location.
	sharedContents = 24
	// mostFiles keeps a tree small enough to scan for every answer.
	mostFiles = 24
	// longestLife is in steps. It bounds the history that one answer is checked against.
	longestLife = 600
	// stepsAfterStray gives a write without an answer some time to land where it can be seen.
	stepsAfterStray = 30
)

// repoWriter is the only client that writes to its repository.
//
// A stray write may land at any later time, and would make every later setting
// uncertain. So after one the writer changes no more settings, and soon moves to a new repository
// with a new name. Pushes need no such care, since their base fences them.
type repoWriter struct {
	client
	id, slot int
	name     string
	head     string
	branch   string
	trees    map[string]map[string]string // contents by path, of the head and of its unanswered children
	steps    int                          // that are left
	etags    etags
	frozen   bool
	// haunted says that a first push, or one without its base, is stray. It could create the repository again after a
	// deletion, so there is none.
	haunted bool
	// refs holds the writers of a repository's refs, each of which has it as its parent.
	refs   map[string]*repoWriter
	parent *repoWriter
}

func (c client) newRepoWriter(slot int) *repoWriter {
	return &repoWriter{client: c, id: int(c.serial.Add(1)), slot: slot, trees: map[string]map[string]string{"": {}}, refs: map[string]*repoWriter{}}
}

// addressed returns a write to its repository or ref.
func (w *repoWriter) addressed(request write) write {
	request.Repo, request.Name = w.id, w.name
	if w.parent != nil {
		request.Parent = w.parent.id
	}
	return request
}

func (c client) keepRepositories(slot int) {
	name := c.newRepoName()
	for c.running.Err() == nil {
		if c.mayAbandon() && c.OneIn(4) {
			c.newRepoWriter(slot).neverMind()
		}
		w := c.newRepoWriter(slot)
		// Most lives are short, so that even a short run sees deletions.
		w.steps = 5 + c.IntN(1+c.IntN(1+c.IntN(longestLife)))
		w.setName(name)
		if c.OneIn(4) {
			w.push() // which creates the repository
		}
		if w.head == "" {
			w.settle(write{Kind: writePut, Change: w.newSettings()})
		}
		for ; w.steps > 0 && c.rest(); w.steps-- {
			w.step()
		}
		name = c.newRepoName()
		if w.retire() && c.OneIn(2) {
			name = w.name
		}
	}
}

func (w *repoWriter) setName(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.slots[2*w.slot], w.slots[2*w.slot+1] = name, w.slots[2*w.slot]
	w.name, w.live[w.id] = name, name
}

func (w *repoWriter) step() {
	if w.config.Refs && !w.frozen && w.OneIn(2) {
		w.stepOnRef()
		return
	}
	settings := w.newSettings()
	switch choice := w.IntN(25); {
	case choice < 2:
		w.race()
	case choice < 14 || w.frozen:
		w.push()
	case choice == 14:
		w.settle(write{Kind: writePut, Change: settings, IfMatch: w.etags.any(w.client)})
	case choice == 15:
		w.rename(w.newRepoName())
	case choice == 16:
		w.openUp(w)
	case choice == 23:
		w.leaveAndReturn()
	case choice == 24:
		w.shutOut(w)
	case choice < 20 && w.mayAbandon():
		w.changeMind()
	default:
		w.settle(write{Kind: writePatch, IfMatch: w.etags.any(w.client), Change: oracle.Pick(w.Generator,
			change{Public: settings.Public}, change{Readers: settings.Readers}, closed(),
			change{Archived: settings.Archived, Topics: settings.Topics, Stars: settings.Stars})})
	}
}

func (w *repoWriter) rename(name string) {
	if last := w.settle(write{Kind: writePatch, Change: change{Name: &name}}); last.ok() || last.is(http.StatusNotFound) {
		w.setName(name)
		w.nameRefs()
	}
}

func (w *repoWriter) newSettings() change {
	w.mu.Lock()
	defer w.mu.Unlock()
	readers := append(w.someOf("user:", w.users), w.someOf("team:", w.teams[:])...)
	settings := change{Public: new(w.OneIn(3)), Readers: &readers, Archived: new(w.OneIn(4)), Stars: new(oracle.Pick(w.Generator, 0, 40, 9000))}
	if w.config.Groups {
		settings.Topics = new(w.someOf("", oracle.Topics))
	}
	return settings
}

func (c client) someOf(prefix string, names []string) []string {
	some := []string{}
	for _, name := range names {
		if c.OneIn(3) {
			some = append(some, prefix+name)
		}
	}
	return some
}

// settle makes a write that isn't a push, and at once looks whether it holds.
func (w *repoWriter) settle(request write) *write {
	last, stray := w.insist(w.addressed(request))
	if stray {
		w.freeze()
	}
	w.etags.add(last)
	w.lookAt(w.name)
	return last
}

func (w *repoWriter) freeze() { w.frozen, w.steps = true, min(w.steps, stepsAfterStray) }

// retire deletes the repository, and reports whether its name is safe to use again.
func (w *repoWriter) retire() bool {
	if w.haunted || w.running.Err() != nil {
		return false
	}
	// The last chance to see that a push was lost.
	w.read(w.anyGateway(), read{User: admin, Name: w.name})
	w.mu.Lock()
	delete(w.live, w.id)
	for _, ref := range w.refs {
		delete(w.live, ref.id)
	}
	w.mu.Unlock()
	if w.head != "" && w.OneIn(4) {
		acrossDeletion := w.openExport(admin)
		defer w.resume(acrossDeletion, mostPages)
	}
	if w.parent == nil && !w.frozen && w.mayAbandon() && w.OneIn(4) {
		w.walkAway(write{Kind: writePut, Change: w.newSettings()})
	}
	last := w.settle(write{Kind: writeDelete})
	isGone := last.ok() || w.parent != nil && last.is(http.StatusNotFound)
	return isGone && !w.frozen
}

func (w *repoWriter) push() {
	request := w.newPush(w.OneIn(8))
	request.PushOnly = w.tokenOf(pusher) != "" && w.OneIn(6)
	if w.takesKeys && !w.OneIn(4) {
		request.Push.Key = fmt.Sprint(w.Uint64())
	}
	w.deliver(request)
	if request.PushOnly {
		w.readWith(w.tokenOf(pusher), w.anyGateway(), oracle.Pick(w.Generator,
			read{User: pusher, Name: w.name, Path: markerPath}, read{User: pusher, Name: w.name, Folder: true}))
	}
}

func (w *repoWriter) deliver(request write) {
	last := w.attempt(request)
	// Usually the client retries. Sometimes it moves on, and the push may land behind its back.
	for last.transient() && !w.OneIn(8) && w.sleep(retryAfter) {
		last = w.attempt(request)
	}
	if last.is(http.StatusForbidden) {
		request.PushOnly = false
		last = w.attempt(request)
	}
	if last.is(http.StatusUnprocessableEntity) {
		request.Files = withContents(request.Files)
		last = w.attempt(request)
	}
	if !last.ok() {
		w.askForHead()
		return
	}
	if w.OneIn(10) {
		w.attempt(request)
	}
	if w.takesKeys && w.OneIn(10) {
		w.guess(request)
	}
	w.moveTo(request.Push.Commit)
	if request.Wait {
		w.lookAt(w.name)
	}
}

// guess has the push token send the right files of an acknowledged push, under a key that the push didn't have.
func (w *repoWriter) guess(request write) {
	if request.PushOnly && request.Push.Key == "" || w.tokenOf(pusher) == "" {
		return // The token may repeat its own push if that had no key.
	}
	push := *request.Push
	push.Key = "guessed"
	request.Push, request.Files, request.PushOnly, request.Guessed, request.Wait = &push, withContents(request.Files), true, true, false
	w.attempt(request)
}

func (w *repoWriter) attempt(request write) *write {
	outcome := w.send(w.anyGateway(), request)
	w.note(outcome)
	return outcome
}

func (w *repoWriter) note(push *write) {
	if push.stray() && w.head == "" {
		w.haunted = true
		w.freeze()
	}
}

// race sends two pushes on the same base at once.
func (w *repoWriter) race() {
	var outcomes [2]*write
	var racers sync.WaitGroup
	requests := [2]write{w.newPush(w.OneIn(8)), w.newPush(w.OneIn(8))}
	for i, request := range requests {
		gateway := w.anyGateway()
		racers.Go(func() { outcomes[i] = w.send(gateway, request) })
	}
	racers.Wait()
	w.note(outcomes[0])
	w.note(outcomes[1])
	w.askForHead()
}

func (w *repoWriter) askForHead() {
	if state := w.read(w.anyGateway(), read{User: admin, Name: w.name}).Repo; state != nil && state.Acknowledged != w.head {
		w.moveTo(state.Acknowledged)
	}
}

func (w *repoWriter) moveTo(commit string) {
	tree, ok := w.trees[commit]
	if !ok {
		// The cluster has gone back, and the record shows it. Nothing can be built on that.
		w.steps = 0
		return
	}
	w.head, w.trees = commit, map[string]map[string]string{commit: tree}
}

func (w *repoWriter) newPush(full bool) write {
	push := &contract.Push{Repo: w.name, Commit: fmt.Sprintf("%s-c%d", w.header.Namespace, w.serial.Add(1)), Base: new(w.head), Full: full}
	old := w.trees[w.head]
	paths := slices.Sorted(maps.Keys(old))
	changes := map[string]contract.File{}
	count := 1 + w.IntN(4)
	if push.Full || len(old) == 0 {
		count = mostFiles / 2
	}
	for range count {
		file := w.newFile(old, paths, push.Full)
		changes[file.Path] = file
	}
	changes[markerPath] = contract.File{Path: markerPath, Content: "// " + push.Commit + "\n"}

	if w.config.Refs && w.parent == nil {
		push.Branch = w.branchName()
	}
	request := w.addressed(write{Kind: writePush, Push: push, Wait: w.OneIn(5) && !w.config.Starved})
	tree := maps.Clone(old)
	if push.Full {
		clear(tree)
	}
	for _, path := range slices.Sorted(maps.Keys(changes)) {
		file := changes[path]
		delete(tree, path)
		if !file.Delete {
			tree[path] = file.Content
		}
		request.Files = append(request.Files, file)
	}
	if w.takesDates {
		w.addDates(&request, old)
	}
	w.trees[push.Commit] = tree
	return request
}

func (w *repoWriter) newFile(old map[string]string, paths []string, full bool) contract.File {
	file := contract.File{Path: w.Path()}
	if len(paths) > 0 && (w.OneIn(3) || len(paths) >= mostFiles) {
		file.Path = oracle.Pick(w.Generator, paths...)
		file.Delete = !full && w.OneIn(2)
		if file.Delete {
			return file
		}
	}
	switch choice := w.IntN(20); {
	case choice < 6:
		file.Content = oracle.Pick(w.Generator, w.shared...)
	case choice < 9 && len(paths) > 0:
		file.Content = old[oracle.Pick(w.Generator, paths...)]
	case choice == 9:
		return oracle.Pick(w.Generator, file, contract.File{Path: "current", Symlink: true},
			contract.File{Path: "logo", Content: w.header.Namespace + "\x00"})
	case choice < 14:
		return contract.File{Path: w.SourcePath(), Content: w.Source(w.newMark())}
	default:
		file.Content = w.newContent()
		return file
	}
	if w.OneIn(2) {
		file.Blob = contract.BlobID(file.Content)
	}
	return file
}

// withContents returns a push's files with none named by blob id.
func withContents(files []contract.File) []contract.File {
	files = slices.Clone(files)
	for i := range files {
		files[i].Blob = ""
	}
	return files
}

func (c client) newContent() string { return c.Content(5, c.newMark()) }

// newMark holds the namespace, by which a query with no repo: or org: keeps to this run's files.
func (c client) newMark() string {
	return fmt.Sprint(strings.ToUpper(c.header.Namespace), " ", c.Uint32())
}
