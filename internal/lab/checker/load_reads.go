package checker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
)

// ampleTimeoutMS is the longer of the timeouts that the load's searches have.
const ampleTimeoutMS = 5000

const (
	// probeEvery is the resolution of the report's longest stall and longest wait.
	probeEvery = 100 * time.Millisecond
	// mostPages ends a walk whose cursor never does.
	mostPages = 40
	// longestHold is how long a client may sit on a cursor: past the 10 seconds after which lag is due.
	longestHold = 15 * time.Second
)

func (l *Load) everything() oracle.Node {
	return oracle.Or(oracle.Term(oracle.OpOrg, l.owners()[0]), oracle.Term(oracle.OpOrg, l.owners()[1]))
}

// markers is a search that shows the commit of each repository that the user can read.
func (l *Load) markers(user string) search {
	root := oracle.And(l.everything(), oracle.Term(oracle.OpPath, markerPath))
	return search{User: user, Query: oracle.Query{Root: root}, Request: contract.Search{Limit: 1000}}
}

func (c client) keepProbing(gateway int) {
	for c.sleep(probeEvery) {
		c.search(gateway, c.markers(admin), 1)
	}
}

// lookAt reads a repository as anyone, in any way, on any gateway.
func (c client) lookAt(name string) {
	if c.OneIn(3) {
		c.read(c.anyGateway(), c.anyRead(c.anyCaller(), name, ""))
		return
	}
	scope := oracle.Pick(c.Generator, oracle.Only(name), c.amongRefs(c.markers("").Query.Root))
	c.search(c.anyGateway(), search{User: c.anyCaller(), Query: oracle.Query{Root: scope}}, 1)
}

// anyRead asks for a repository's state, its marker or its top folder.
func (c client) anyRead(user, name, snapshot string) read {
	r := read{User: user, Name: name, Snapshot: snapshot}
	switch c.IntN(4) {
	case 0:
		r.Path = markerPath
	case 1:
		r.Folder = true
	}
	return r
}

func (c client) keepSearching(gateway int) {
	for c.rest() {
		c.mu.Lock()
		names := slices.Clone(c.slots)
		c.mu.Unlock()
		pages := mostPages
		if c.OneIn(3) {
			pages = 1
		}
		s := c.search(gateway, c.newSearch(names), pages)
		if s.Export {
			c.count(gateway, s)
		}
		if first := s.Pages[0].Answer; first != nil && c.OneIn(2) {
			c.followUp(first, oracle.Pick(c.Generator, names...))
		}
	}
}

// count repeats a search as a count, and asks for the commits that it doesn't give. A number that is off by one may well fit another commit.
func (c client) count(gateway int, s search) {
	counted := c.search(gateway, search{User: s.User, Query: s.Query, Count: true}, 1).Pages[0].Count
	if counted == nil {
		return
	}
	for _, group := range counted.Groups {
		if group.Commit == "" && group.Files > 0 {
			c.read(gateway, read{User: admin, Name: group.Name, Snapshot: counted.Snapshot})
		}
	}
}

func (c client) newSearch(names []string) search {
	repo := func() oracle.Node { return oracle.Term(oracle.OpRepo, oracle.Pick(c.Generator, names...)) }
	ours := oracle.Term(oracle.OpContent, c.header.Namespace)
	scope := oracle.Pick(c.Generator, ours, ours, c.everything(), oracle.Term(oracle.OpOrg, c.owners()[c.IntN(2)]), oracle.Or(repo(), repo(), repo()))
	if c.config.Groups && c.OneIn(2) {
		scope = oracle.And(oracle.Pick(c.Generator, scope, ours), c.GroupTerms(names))
	}
	scope = c.amongRefs(scope)
	query := c.Query(c.IntN(3), names)
	query.Root = oracle.And(scope, query.Root)
	switch c.IntN(4) {
	case 0:
		query.Root = scope
	case 1:
		// A term for content in the scope would be a name too, and change the order.
		query.Root = oracle.And(c.amongRefs(oracle.Pick(c.Generator, c.everything(), c.everything(), repo())), c.NameTerm())
	}
	if c.takesDates {
		query = c.WithDates(query)
	}
	return search{User: c.anyCaller(), Query: query, Export: c.OneIn(8), Request: contract.Search{
		Limit:        oracle.Pick(c.Generator, 5, 20, 50, 1000),
		MaxLines:     oracle.Pick(c.Generator, 2, 10, 1000),
		MaxLocations: oracle.Pick(c.Generator, 1, 5, 1000, 1000),
		TimeoutMS:    oracle.Pick(c.Generator, 1000, ampleTimeoutMS),
	}}
}

// followUp reads a result's file, or any repository's state, perhaps at the page's snapshot and
// perhaps as another caller.
func (c client) followUp(from *contract.Page, name string) {
	r := c.anyRead(c.anyCaller(), name, oracle.Pick(c.Generator, from.Snapshot, from.Snapshot, ""))
	if len(from.Results) > 0 && c.OneIn(2) {
		for _, location := range oracle.Pick(c.Generator, from.Results...).Locations {
			r.Name, r.Path, r.Folder = location.Repo, location.RawPath(), false
		}
	}
	c.read(c.anyGateway(), r)
}

// search records up to this many pages.
func (c client) search(gateway int, s search, pages int) search {
	return c.resume(c.open(gateway, s), pages)
}

// open asks for the first page. The caller must resume the search, which records it.
func (c client) open(gateway int, s search) search {
	s.Request.Query = s.Query.String()
	if s.Export && s.Request.Limit != 0 { // Half of the load's exports end at once, and must be resumed.
		s.Request.TimeoutMS = c.IntN(2)
	}
	s.Pages = []page{c.page(gateway, s, s.Request)}
	return s
}

// resume follows the cursor, and records the search.
func (c client) resume(s search, pages int) search {
	s = c.turn(s, pages)
	c.recorder.add(event{Search: &s})
	return s
}

// turn follows the cursor until the search has so many pages. Later ones go to any gateway, and a failed one is tried again.
func (c client) turn(s search, pages int) search {
	request := s.Request
	for {
		p := s.Pages[len(s.Pages)-1]
		if p.Answer != nil {
			request.Cursor = p.Answer.Cursor
		}
		if p.Export != nil {
			request.Cursor = p.Export.Closing.Cursor
			request.TimeoutMS *= 2
		}
		if request.Cursor == "" || len(s.Pages) == pages || !p.ok() && !p.transient() {
			break
		}
		if c.OneIn(300) {
			c.sleep(time.Duration(c.Int64N(int64(longestHold))))
		}
		s.Pages = append(s.Pages, c.page(c.anyGateway(), s, request))
	}
	return s
}

func (c client) page(gateway int, s search, request contract.Search) (p page) {
	if s.Count {
		by := "repo"
		if s.Query.Root.HasRefs() {
			by = "ref"
		}
		p.call = c.timed(gateway, c.tokenOf(s.User), callTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
			p.Count, err = caller.CountBy(ctx, by, request.Query)
			return err
		})
		return p
	}
	if s.Export {
		p.call = c.timed(gateway, c.tokenOf(s.User), longTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
			p.Export, err = caller.ExportPart(ctx, request)
			return err
		})
		return p
	}
	p.call = c.timed(gateway, c.tokenOf(s.User), callTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
		p.Answer, err = caller.Search(ctx, request)
		return err
	})
	if p.ok() {
		c.searches.Add(1)
	}
	return p
}

func (c client) read(gateway int, r read) read { return c.readWith(c.tokenOf(r.User), gateway, r) }

func (c client) readWith(token string, gateway int, r read) read {
	r.call = c.timed(gateway, token, callTimeout, func(ctx context.Context, caller *contract.Client) (err error) {
		switch r.kind() {
		case readFile:
			var text string
			text, err = caller.File(ctx, r.Name, r.Path, r.Snapshot)
			r.Text = []byte(text)
		case readTree:
			r.Tree, err = caller.Tree(ctx, r.Name, r.Snapshot)
		case readTeam:
			r.Team, err = caller.Team(ctx, r.Name)
		default:
			r.Repo, err = caller.Repo(ctx, r.Name, r.Snapshot)
		}
		return err
	})
	c.recorder.add(event{Read: &r})
	return r
}

// closingPass waits until every push is searchable, then has every caller export every file. Those
// answers have no excuse left, so they are held to exactly the last acknowledged commits.
func (c client) closingPass(ctx context.Context) error {
	for _, name := range slices.Sorted(maps.Values(c.live)) {
		err := persist(ctx, func() error {
			r := c.read(c.anyGateway(), read{User: admin, Name: name})
			// A lasting refusal is for Check to judge.
			if !r.ok() && !r.transient() || r.ok() && r.Repo.Indexed == r.Repo.Acknowledged {
				return nil
			}
			return fmt.Errorf("%s isn't indexed: %+v %s", name, r.Repo, r.outcome())
		})
		if err != nil {
			return err
		}
	}
	for _, user := range append([]string{admin, anonymous}, c.users...) {
		all := oracle.Or(c.everything(), oracle.Term(oracle.OpContent, c.header.Namespace))
		if c.config.Refs {
			all = oracle.And(all, oracle.Term(oracle.OpRef, "*"))
		}
		err := persist(ctx, func() error {
			p := c.search(c.anyGateway(), search{User: user, Query: oracle.Query{Root: all}, Export: true}, 1).Pages[0]
			if !p.ok() {
				return fmt.Errorf("an export fails: %s", p.outcome())
			}
			if end := p.Export.Closing; end.Has(contract.ReasonMissing) || end.Has(contract.ReasonBudget) {
				return fmt.Errorf("an export is partial: %v", end.Reasons)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// persist returns nil once try does, or try's last error when ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryAfter)
	}
}
