package ingest

// newcomersPerTurn leaves some turns to the branches that have many requests, even if new ones never stop coming.
const newcomersPerTurn = 8

// rotation is a queue whose branches take turns, as do their branches. Only those at the ends of paths hold requests. The zero value is empty.
//
// A new branch has its first turn ahead of the others. So a person's one push doesn't wait for a round of the hundreds of owners that a flood has.
type rotation struct {
	name     string
	requests []*request
	// newcomers and turns hold the branches that aren't empty, the next first. passed counts the former since one of the latter.
	newcomers, turns []*rotation
	passed           int
	byName           map[string]*rotation
}

func (q *rotation) isEmpty() bool { return len(q.requests)+len(q.byName) == 0 }

func (q *rotation) add(r *request, path ...string) {
	if len(path) == 0 {
		q.requests = append(q.requests, r)
		return
	}
	if q.byName == nil {
		q.byName = map[string]*rotation{}
	}
	branch := q.byName[path[0]]
	if branch == nil {
		branch = &rotation{name: path[0]}
		q.byName[branch.name], q.newcomers = branch, append(q.newcomers, branch)
	}
	branch.add(r, path[1:]...)
}

// next takes a request out of a queue that isn't empty.
func (q *rotation) next() *request {
	if len(q.requests) > 0 {
		r := q.requests[0]
		q.requests = q.requests[1:]
		return r
	}
	branch := q.nextBranch()
	r := branch.next()
	if branch.isEmpty() {
		delete(q.byName, branch.name)
	} else {
		q.turns = append(q.turns, branch)
	}
	return r
}

func (q *rotation) nextBranch() (branch *rotation) {
	if len(q.newcomers) > 0 && (len(q.turns) == 0 || q.passed < newcomersPerTurn) {
		q.passed++
		branch, q.newcomers = q.newcomers[0], q.newcomers[1:]
		return branch
	}
	q.passed = 0
	branch, q.turns = q.turns[0], q.turns[1:]
	return branch
}
