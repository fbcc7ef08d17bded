package checker

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// Repositories with a history have an owner whose name the other checks take for a stranger's, and one writer each. It makes one write at a time, and leaves
// the repository for good after any whose outcome is unknown. So a repository's states are a list: see checkPatches.

const (
	// patchWord is in some lines of every patch, and in no file of a branch.
	patchWord      = "leaked"
	historyWriters = 2
	// historySteps keeps all of a history's matches on one page.
	historySteps = 40
)

// patchCall is a write to such a repository, or a search of it. Exactly one of the first five fields is set.
type patchCall struct {
	Settings *patchSettings        `json:"settings,omitempty"`
	Branch   *contract.Push        `json:"branch,omitempty"`
	History  *contract.HistoryPush `json:"history,omitempty"`
	Delete   bool                  `json:"delete,omitempty"`
	Search   *contract.Search      `json:"search,omitempty"`

	call
	Name    string            `json:"name"`
	User    string            `json:"user,omitempty"`
	Ack     *contract.Ack     `json:"ack,omitempty"`
	Receipt *contract.Receipt `json:"receipt,omitempty"`
	Answer  *contract.Page    `json:"answer,omitempty"`
}

// patchSettings is the body of a put, which keeps the history's setting if that is "".
type patchSettings struct {
	Public  bool     `json:"public"`
	Readers []string `json:"readers,omitempty"`
	History string   `json:"history,omitempty"`
}

func (p *patchCall) submit(ctx context.Context, host *contract.Client) (err error) {
	switch {
	case p.Settings != nil:
		p.Receipt, err = host.Change(ctx, http.MethodPut, "/api/v1/repos/"+p.Name, p.Settings, "")
	case p.Branch != nil:
		p.Ack, err = host.Push(ctx, *p.Branch)
	case p.History != nil:
		p.Ack, err = host.PushHistory(ctx, *p.History)
	case p.Delete:
		err = host.DeleteRepo(ctx, p.Name)
	default:
		p.Answer, err = host.Search(ctx, *p.Search)
	}
	return err
}

func (c client) sendPatchCall(p patchCall) *patchCall {
	p.call = c.timed(c.anyGateway(), c.tokenOf(p.User), longTimeout, p.submit)
	c.recorder.add(event{Patches: &p})
	return &p
}

// historyWriter plays a pusher and an admin of one repository.
type historyWriter struct {
	client
	name string
	// commits are the branch's, and the server's history has the first pushed of them. head is the last.
	commits []contract.Commit
	pushed  int
	head    string
	isOn    bool
	// repeats says that its commits often make a change again, which is a new event each time. It then drops
	// and moves no commit, since the contract doesn't say which of several equal changes keeps which arrival.
	repeats bool
	// hasLeft says that a write has failed.
	hasLeft bool
}

// keepHistories tells current the name of each repository in turn.
func (c client) keepHistories(current *atomic.Pointer[string]) {
	for c.rest() {
		w := &historyWriter{client: c, name: fmt.Sprintf("h-%s/n%d", c.header.Namespace, c.serial.Add(1)), repeats: c.OneIn(3)}
		current.Store(&w.name)
		w.changeSettings("public")
		w.pushBranch(false)
		for step := 0; step < historySteps && !w.hasLeft && c.rest(); step++ {
			switch choice := c.IntN(10); {
			case choice < 2:
				w.changeSettings(oracle.Pick(c.Generator, "", "", "off", "readers", "readers", "public", "public"))
			case choice < 5:
				w.pushBranch(c.OneIn(2))
			case w.isOn:
				w.pushHistory()
			}
			c.searchPatches(w.name, "")
		}
		w.write(patchCall{Delete: true})
	}
}

func (w *historyWriter) write(p patchCall) {
	p.Name, p.User = w.name, admin
	for !w.hasLeft {
		w.writing.RLock()
		sent := w.sendPatchCall(p)
		w.writing.RUnlock()
		if sent.ok() {
			return
		}
		w.hasLeft = !sent.void() || !sent.transient() || !w.sleep(retryAfter)
	}
}

func (w *historyWriter) changeSettings(history string) {
	settings := patchSettings{Public: w.OneIn(2), History: history}
	for _, user := range w.users {
		if w.OneIn(2) {
			settings.Readers = append(settings.Readers, "user:"+user)
		}
	}
	w.write(patchCall{Settings: &settings})
	if history != "" {
		w.isOn = history != "off"
	}
	if !w.isOn {
		w.pushed = 0
	}
}

// pushBranch adds commits. A rewrite first drops some, or none, and doesn't vouch for a fast-forward. It may bring them back under other
// ids, and may have the history sent again from its root. A fast-forward may be a pull, which makes side commits of the mainline's last.
func (w *historyWriter) pushBranch(isRewrite bool) {
	var dropped []contract.Commit
	if !w.repeats && (isRewrite || w.OneIn(3)) {
		kept := w.IntN(len(w.commits) + 1)
		for kept > 0 && w.commits[kept-1].Side {
			kept--
		}
		dropped, w.commits, w.pushed = slices.Clone(w.commits[kept:]), slices.Clip(w.commits[:kept]), min(w.pushed, kept)
	}
	if isRewrite && w.OneIn(3) {
		w.pushed = 0
	}
	for range 1 + w.IntN(2) {
		w.addCommit()
	}
	switch {
	case !isRewrite && len(dropped) > 0:
		w.pull(dropped)
	case w.OneIn(2):
		w.rebase(dropped)
	}
	push := contract.Push{Repo: w.name, Commit: lastID(w.commits), Base: new(w.head), Full: true, FastForward: !isRewrite && w.head != ""}
	push.Files = []contract.File{{Path: "head.txt", Content: push.Commit + "\n"}}
	w.write(patchCall{Branch: &push})
	w.head = push.Commit
}

func lastID(commits []contract.Commit) string {
	if len(commits) == 0 {
		return ""
	}
	return commits[len(commits)-1].ID
}

func (w *historyWriter) addToMainline(commit contract.Commit) {
	mainline := slices.DeleteFunc(slices.Clone(w.commits), func(c contract.Commit) bool { return c.Side })
	commit.Parent, commit.Side = lastID(mainline), false
	w.commits = append(w.commits, commit)
}

// addCommit may add a merge, and that may repeat the patches of its side commit.
func (w *historyWriter) addCommit() {
	commit := w.newCommit(w.repeats)
	if len(w.commits) > 0 && w.OneIn(3) {
		side := w.newCommit(false)
		side.Side = true
		w.commits = append(w.commits, side)
		if w.OneIn(2) {
			commit.ID, commit.Patches = side.ID+mergedAs, side.Patches
		}
	}
	w.addToMainline(commit)
}

const mergedAs = sameChanges + "merge"

func (w *historyWriter) pull(earlier []contract.Commit) {
	for _, commit := range earlier {
		commit.Parent, commit.Side = "", true
		if strings.Contains(commit.ID, mergedAs) {
			commit.Patches = nil // Off the mainline, a merge has only its own lines.
		}
		w.commits = append(w.commits, commit)
	}
	w.addToMainline(w.newCommit(false))
}

// rebase may move the commits' lines too.
func (w *historyWriter) rebase(earlier []contract.Commit) {
	number, moves := w.serial.Add(1), w.OneIn(2)
	for _, commit := range earlier {
		first, _, _ := strings.Cut(commit.ID, sameChanges)
		if strings.Contains(commit.ID, mergedAs) {
			first += mergedAs
		}
		commit.ID, commit.Patches = fmt.Sprint(first, sameChanges, number), slices.Clone(commit.Patches)
		for i := 0; moves && i < len(commit.Patches); i++ {
			_, lines, _ := strings.Cut(commit.Patches[i].Content, "\n")
			commit.Patches[i].Content = fmt.Sprintf("@@ -%d +%[1]d,2 @@\n%s", 1+number%9, lines)
		}
		if commit.Side {
			w.commits = append(w.commits, commit)
		} else {
			w.addToMainline(commit)
		}
	}
}

// newCommit's patches are often the same as another's. Unless it may repeat a change, those are to a path of their own.
func (w *historyWriter) newCommit(mayRepeat bool) contract.Commit {
	serial := w.serial.Add(1)
	commit := contract.Commit{ID: fmt.Sprintf("%040x", serial), Date: time.Date(2025, time.March, 1+w.IntN(28), 0, 0, 0, 0, time.UTC)}
	for i := range w.IntN(3) {
		number, mark, path := 1+w.IntN(3), commit.ID, fmt.Sprintf("f%d.txt", i)
		if w.OneIn(2) {
			mark = ""
		}
		if mark == "" && !mayRepeat {
			path = fmt.Sprintf("f%d-%d.txt", serial, i)
		}
		patch := fmt.Sprintf("@@ -%d +%d,2 @@\n-%s old%s\n+other\n+%s new%s\n", number, number, patchWord, mark, patchWord, mark)
		commit.Patches = append(commit.Patches, contract.File{Path: path, Content: patch})
	}
	return commit
}

func (w *historyWriter) pushHistory() {
	rest := w.commits[w.pushed:]
	if i := slices.IndexFunc(rest, func(c contract.Commit) bool { return !c.Side }); i >= 0 && w.OneIn(4) {
		rest = rest[:i+1]
	}
	push := contract.HistoryPush{Repo: w.name, Commit: w.head, Base: lastID(w.commits[:w.pushed]), Commits: rest}
	w.pushed += len(rest)
	push.Unfinished = w.pushed < len(w.commits)
	push.Wait = !push.Unfinished && !w.config.Starved && !w.OneIn(3)
	w.write(patchCall{History: &push})
}

// keepSearchingPatches races the writer, and now and then goes back to an earlier snapshot.
func (c client) keepSearchingPatches(current *atomic.Pointer[string]) {
	var earlier string
	for c.rest() {
		name := current.Load()
		switch {
		case name == nil:
		case c.OneIn(2):
			c.searchPatches(*name, earlier)
		case c.OneIn(4):
			earlier = c.searchPatches(*name, "")
		default:
			c.searchPatches(*name, "")
		}
	}
}

func (c client) searchPatches(name, snapshot string) (answeredAt string) {
	request := contract.Search{Query: "type:diff " + patchWord + " repo:" + name, Limit: 1000, MaxLocations: 1000, TimeoutMS: 5000, Snapshot: snapshot}
	if c.OneIn(10) {
		request.Query = strings.TrimPrefix(request.Query, "type:diff ")
	}
	sent := c.sendPatchCall(patchCall{Name: name, User: c.anyCaller(), Search: &request})
	if sent.Answer == nil {
		return ""
	}
	return sent.Answer.Snapshot
}
