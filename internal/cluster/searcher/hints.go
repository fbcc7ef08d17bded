package searcher

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
)

// reposToRecall is how many repositories are searched for a name without its owner: one page
// of the catalog's list. Among many more, such a name is hardly ever unique.
const reposToRecall = 1000

// advise gives an answer its hint and suggestion. empty means that the whole search,
// and not just this page, found nothing. All that it uses must come from the query, or
// from what the caller can read.
func (j *job) advise(ctx context.Context, empty bool) advice.Advice {
	return j.adviseWith(ctx, advice.Facts{Empty: empty, FirstFiles: j.filesFor(ctx)})
}

// advisePage is advise for a page, whose first hit shows whether any file has the query's words in a row.
func (p *page) advisePage(ctx context.Context, isFirst bool) advice.Advice {
	if !isFirst {
		given := p.adviseWith(ctx, advice.Facts{})
		given.Sure, given.Fallback = false, ""
		return given
	}
	facts := advice.Facts{Empty: p.results == 0, FirstFiles: p.filesFor(ctx)}
	if len(p.hits) > 0 && !p.query.NewestFirst {
		role := scan.RoleOf(p.hits[0].Key)
		facts.LacksPhrase = scan.ClassOf(p.hits[0].Key) > rank.Phrase
		facts.LacksSource, facts.IsInTest = !isSource(p.hits[0]), role == locations.Test
	}
	return p.adviseWith(ctx, facts)
}

func isSource(hit *wire.Hit) bool {
	role := scan.RoleOf(hit.Key)
	return role != locations.Document && role != locations.Test
}

// lacksSource reports whether a page has only tests and documents, which quote a message as it is printed.
func (p *page) lacksSource() bool {
	shown := p.hits[:min(len(p.hits), p.results)]
	return len(shown) > 0 && !p.query.NewestFirst && !slices.ContainsFunc(shown, isSource)
}

// adviseWith takes the facts that the hits give, and adds the rest.
func (j *job) adviseWith(ctx context.Context, facts advice.Facts) advice.Advice {
	facts.Obstacles, facts.Absent, facts.HasWithheld = j.gaps.obstacles, j.begin.Absent, len(j.begin.WithheldHistories) > 0
	facts.LacksHistories = j.begin.WithHistory == nil || *j.begin.WithHistory == 0 || j.begin.GetWithoutHistory() > 0
	if facts.Empty && !j.query.History {
		facts.Obstacles &^= j.refutedObstacles()
	}
	facts.Readable = j.readable
	facts.Called = func(name string) []string { return j.called(ctx, name) }
	facts.PathIsCommon = sync.OnceValue(func() bool { return j.pathIsCommon(ctx) })
	if !j.gaps.outOfBudget && j.gaps.missing.IsEmpty() {
		facts.AskWhyUnsearched = func() func() string { return j.askWhyUnsearched(ctx, facts.PathIsCommon) }
	}
	given := advice.For(j.query, facts)
	if j.gaps.outOfBudget {
		given.Hint = strings.TrimSpace("The search stopped before it had read every candidate. " + narrowing + " " + given.Hint)
	}
	if repo := j.begin.UnnamedBranch; repo != "" {
		given.Hint = strings.TrimSpace(given.Hint + " No push has named the default branch of some repositories, such as " + repo +
			", so a branch's name leaves them out. ref:HEAD searches every default branch.")
	}
	if j.begin.ManyOtherBranches {
		given.Hint = strings.TrimSpace(given.Hint + " A branch's name leaves out the default branches that have another, or that no push has named. ref:HEAD searches them all.")
	}
	return given
}

// refutedObstacles returns those that were common among the few files of some process, and are rare in the whole scope.
// Only then are all asked to count their files, which most empty searches never look at.
func (j *job) refutedObstacles() query.Obstacles {
	suspected := j.gaps.obstacles & scan.ObstaclesByShare
	if suspected == 0 || len(j.shards) <= 1 {
		return 0
	}
	found, _, _ := j.scan(j.drivenBy, inHits, &wire.SearchRequest{Shards: j.shards, Limit: 1, BudgetUs: 1, Census: true}) // Any shards that answer are a fair sample.
	sum := &wire.Census{}
	for _, part := range found.Scans {
		sum.Add(part.Census, 1)
	}
	if sum.Files == 0 {
		return 0
	}
	return suspected &^ scan.LikelyObstacles(sum)
}

// called returns the repositories whose names end with some parts in lower case, among the first that
// the caller can read. It returns nil if they can't be listed with brief work.
func (j *job) called(ctx context.Context, name string) (repos []string) {
	page, err := j.listReadable(ctx, &wire.ListReadableRequest{Credentials: j.caller, Limit: reposToRecall, Suffix: "/" + name, Effort: wire.BeginRequest_BRIEF})
	if err != nil {
		return nil
	}
	for _, repo := range page.Repos {
		if strings.HasSuffix(strings.ToLower(repo.Name), "/"+name) {
			repos = append(repos, repo.Name)
		}
	}
	return repos
}

// readable asks the catalog which of these repo: and org: terms select something that the
// caller can read, as the caller could by searching for them. It returns nil if that fails.
func (j *job) readable(names []query.Term) []bool {
	terms := make([]string, len(names))
	for i, name := range names {
		terms[i] = name.String()
	}
	q, err := query.Parse(strings.Join(terms, " OR "))
	if err != nil {
		return nil
	}
	begin, err := j.beginCharged(j.drivenBy, &wire.BeginRequest{Credentials: j.caller, Query: q.Source}, q)
	if err != nil {
		return nil
	}
	readable := make([]bool, len(names))
	for i := range readable {
		readable[i] = !slices.Contains(begin.Absent, uint32(i))
	}
	return readable
}
