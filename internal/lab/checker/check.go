package checker

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Rule names one thing that a record is held to.
type Rule string

// The rules. docs/promises.md ties each to the promises that it checks.
const (
	RuleMatch     Rule = "match"
	RuleAccess    Rule = "access"
	RuleSnapshot  Rule = "snapshot"
	RuleReplaced  Rule = "replaced"
	RuleToken     Rule = "token"
	RuleVersion   Rule = "version"
	RuleDamaged   Rule = "damaged"
	RuleWithheld  Rule = "withheld"
	RuleWatch     Rule = "watch"
	RuleOneCommit Rule = "one-commit"
	RuleInCommit  Rule = "in-commit"
	RuleDate      Rule = "date"
	RuleComplete  Rule = "complete"
	RuleSearched  Rule = "searched"
	RuleOrder     Rule = "order"
	RuleCount     Rule = "count"
	RuleCursor    Rule = "cursor"
	RuleDurable   Rule = "durable"
	RuleAtomic    Rule = "atomic"
	RuleMonotonic Rule = "monotonic"
	RuleLag       Rule = "lag"
	RuleLagExact  Rule = "lag-exact"
	RuleForm      Rule = "form"
	RuleHeals     Rule = "heals"
)

// Check holds a record to every rule. An error means that the record couldn't be read.
func Check(path string) (*Report, error) {
	h, err := readHistory(path)
	if err != nil {
		return nil, err
	}
	report := newReport(h)
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	err = scanRecord(path, func(e *event) error {
		report.tally(h, e)
		checks.Go(func() error { return judge{history: h, report: report}.event(e) })
		return nil
	}, "write", "search", "read", "patches", "watch")
	if failed := checks.Wait(); err != nil || failed != nil {
		return nil, errors.Join(err, failed)
	}
	judge{history: h, report: report}.outcome()
	report.finish(h)
	return report, nil
}

// judge checks one call, and files what it finds under that call's time and description.
type judge struct {
	*history
	report  *Report
	call    call
	subject string
}

func (j judge) on(c call, format string, args ...any) judge {
	j.call, j.subject = c, fmt.Sprintf(format, args...)
	return j
}

func (j judge) broke(rule Rule, format string, args ...any) {
	j.report.add(Violation{Rule: rule, Span: j.span(j.call.window), Gateway: j.call.Gateway, Call: j.subject, Detail: fmt.Sprintf(format, args...)})
}

func (j judge) event(e *event) error {
	switch {
	case e.Write != nil:
		j.on(e.Write.call, "%s %s", e.Write.Kind, e.Write.Name).write(e.Write)
	case e.Read != nil:
		r := e.Read
		j.on(r.call, "%s by %s of %s %s at snapshot %q", r.kind(), r.User, r.Name, r.Path, r.Snapshot).read(r)
	case e.Patches != nil:
		j.on(e.Patches.call, "call by %s to the history of %s", e.Patches.User, e.Patches.Name).checkPatches(e.Patches)
	case e.Watch != nil:
		j.on(e.Watch.call, "read of the watch of %s on %s", e.Watch.User, e.Watch.Name).checkWatch(e.Watch)
	case e.Search != nil:
		return j.search(e.Search)
	}
	return nil
}

// outcome checks what shows only in the record as a whole.
func (j judge) outcome() {
	if j.footer.Unsettled != "" {
		j.on(call{window: j.footer.window}, "the closing pass").broke(RuleHeals, "%s", j.footer.Unsettled)
	}
	for _, c := range j.commits {
		if other := c.base.next(); c.landed() && other != c {
			at := call{window: window{min(c.known, other.known), max(c.known, other.known)}}
			j.on(at, "push %s", c.id).broke(RuleDurable, "it and %s both landed on the base %q", other.id, c.base.id)
		}
	}
}

var codesOfStatus = map[int][]string{
	http.StatusNotFound: {"not_found"}, http.StatusConflict: {"base_mismatch"}, http.StatusGone: {"snapshot_expired"},
	http.StatusUnauthorized: {"unauthenticated"}, http.StatusPreconditionFailed: {"changed"},
	http.StatusForbidden:           {"forbidden"},
	http.StatusUnprocessableEntity: {"too_broad", "too_many_refs", "missing_blobs"},
	http.StatusTooManyRequests:     {"rate_limited"}, http.StatusServiceUnavailable: {"unavailable"},
}

// refusal checks that a call, which was valid, failed only in a way that the API describes: for load,
// for a fault, or with one of these codes.
func (j judge) refusal(codes ...string) {
	r := j.call.Refusal
	if j.call.Malformed {
		j.broke(RuleForm, "%s", j.call.Failure)
	}
	if r == nil {
		return
	}
	if j.call.is(http.StatusUnauthorized) && j.recovered(j.call.window) {
		codes = append(codes, "unauthenticated")
	}
	temporary := r.Code == "rate_limited" || r.Code == "unavailable"
	switch {
	case !slices.Contains(codesOfStatus[r.Status], r.Code) || !temporary && !slices.Contains(codes, r.Code):
		j.broke(RuleForm, "a valid request got %v", r)
	case r.Hint == "" || temporary && r.RetryAfter == "":
		j.broke(RuleForm, "a hint or Retry-After is missing from %v", r)
	}
}

// expiry checks that a snapshot, which a request that began at taken was given, didn't go too soon.
func (j judge) expiry(taken time.Duration) {
	age := j.call.End - taken
	if j.call.is(http.StatusGone) && age < j.SnapshotAge && !j.recovered(window{taken, j.call.End}) {
		j.broke(RuleCursor, "the snapshot expired after %v", age)
	}
}

// longestWait is when a push with wait=true may give up.
const longestWait = 60 * time.Second

func (j judge) write(w *write) {
	switch w.Kind {
	case writePush:
		j.push(w)
	case writeToken, writeRevoke:
		j.refusal()
	case writeTeam:
		j.refusal("changed")
		j.versioned(w, j.teamVersions[w.Name])
	default:
		j.refusal("not_found", "changed")
		repo := j.byID[w.Repo]
		j.versioned(w, repo.versions)
		if w.is(http.StatusNotFound) && repo.named(w.Name, w.window) == certain {
			j.broke(RuleDurable, "it isn't found")
		}
	}
}

func (j judge) push(w *write) {
	c, excuses := j.commits[w.Push.Commit], []string{"base_mismatch", "missing_blobs"}
	if w.PushOnly {
		excuses = append(excuses, "forbidden")
		j.pushOnly(w)
	}
	if parent := c.repo.parent; parent != nil && parent.named(strings.TrimSuffix(w.Name, c.repo.suffix), w.window) != certain {
		excuses = append(excuses, "not_found")
	}
	j.refusal(excuses...)
	// A push token can repeat only its own push, and a recovery replaces the token.
	repeatsAnothers := w.PushOnly && c.sent < w.Start && j.recovered(window{c.sent, w.Start})
	switch {
	case w.is(http.StatusConflict) && (repeatsAnothers || w.Guessed):
	case w.is(http.StatusConflict) && c.repo.named(w.Name, w.window) == certain && !c.contested(w.window):
		j.broke(RuleDurable, "%s is refused, though no other push can have replaced its base %q", c.id, c.base.id)
	case w.Ack == nil:
	case w.Ack.Commit != c.id || w.Ack.Repo != w.Name:
		j.broke(RuleForm, "%s is acknowledged as %+v", c.id, *w.Ack)
	// There is nothing to wait for if the push is lost, or is a change to a damaged repository.
	case j.MayLoseData:
	case w.Wait && !w.Ack.Searchable && w.End-w.Start < longestWait-slack:
		j.broke(RuleForm, "wait=true gave up after %v", w.End-w.Start)
	}
}

// contested reports whether a push of this commit may rightly have met a head other than its base,
// or, once it had landed, other than itself. An attempt of its own that lands meanwhile overtakes it
// like any other push.
func (c *commit) contested(w window) bool {
	head := c.base
	if c.known < w.Start {
		head = c
	}
	return head.known > w.Start || len(head.successors(w.End)) > 0
}
