package forge

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// graphAnswer is an answer of GitHub's GraphQL API. It has status 200 even if all or some of it has failed.
type graphAnswer struct {
	Data   map[string]json.RawMessage
	Errors []struct {
		Type, Message string
		Path          []any
	}
}

// isGraphLimit reports whether such an answer refuses the query for a rate limit.
func isGraphLimit(body []byte) bool {
	var answer graphAnswer
	if !bytes.Contains(body, []byte(`"errors"`)) || json.Unmarshal(body, &answer) != nil {
		return false
	}
	for _, failure := range answer.Errors {
		if strings.HasPrefix(failure.Type, "RATE_LIMIT") || len(failure.Path) == 0 && strings.Contains(failure.Message, "rate limit") {
			return true
		}
	}
	return false
}

// query returns the answer to each of a query's top fields, and the error of each that has failed in any part.
func query(ctx context.Context, api rest, text string, variables map[string]any) (map[string]json.RawMessage, map[string]error, error) {
	request, err := json.Marshal(map[string]any{"query": text, "variables": variables})
	if err != nil {
		return nil, nil, err
	}
	body, _, err := api.call(ctx, http.MethodPost, "graphql", request)
	if err != nil {
		return nil, nil, err
	}
	var answer graphAnswer
	if err := json.Unmarshal(body, &answer); err != nil {
		return nil, nil, err
	}
	failed := map[string]error{}
	for _, failure := range answer.Errors {
		err := fmt.Errorf("GraphQL answers %.40s (%.120q)", failure.Type, failure.Message)
		if failure.Type == "RESOURCE_LIMITS_EXCEEDED" {
			return nil, nil, fmt.Errorf("%w: %w", errTooCostly, err) // It is no failure of the fields that it names.
		}
		if len(failure.Path) == 0 {
			return nil, nil, err
		}
		if failure.Type == "NOT_FOUND" && len(failure.Path) == 1 {
			err = &Refusal{Status: http.StatusNotFound, host: "GraphQL"}
		}
		failed[fmt.Sprint(failure.Path[0])] = err
	}
	if answer.Data == nil {
		return nil, nil, errors.New("GraphQL answers with no data")
	}
	return answer.Data, failed, nil
}

// connection is a list that each node of some type has.
type connection struct {
	on, field string
	// arguments are those besides the page's, each after a comma, and edge is the selection of each element.
	arguments, edge string
	// batch is how many nodes' pages one query asks for. Up to 149 cost one point, but GitHub ends a query after 10 seconds.
	batch int
}

// selection asks for a page of some size, after the cursor in a variable.
func (c connection) selection(size int, cursor string) string {
	return fmt.Sprintf("page: %s(first: %d, after: $%s%s) { totalCount pageInfo { hasNextPage endCursor } edges { %s } }", c.field, size, cursor, c.arguments, c.edge)
}

type graphPage[Edge any] struct {
	Total int `json:"totalCount" need:"true"`
	Info  struct {
		HasNext bool   `json:"hasNextPage" need:"true"`
		Cursor  string `json:"endCursor"`
	} `json:"pageInfo" need:"true"`
	Edges []Edge `json:"edges" need:"true"`
}

// paging is the reading of one connection. Once it has ended, it has all the edges or an error.
type paging[Edge any] struct {
	edges []Edge
	err   error

	// cursor is nil before the first page.
	cursor *string
	pages  int
	// least and most are of the totals that its pages gave. A cursor skips nothing when the list changes meanwhile.
	least, most int
}

// take adds a page, or the error in its place, and reports whether another follows.
func (p *paging[Edge]) take(text json.RawMessage, failure error) (more bool) {
	var page graphPage[Edge]
	p.err = failure
	if failure == nil {
		p.err = decodeWhole(text, &page)
	}
	if p.pages == 0 {
		p.least = page.Total
	}
	p.edges, p.cursor, p.pages = append(p.edges, page.Edges...), &page.Info.Cursor, p.pages+1
	p.least, p.most = min(p.least, page.Total), max(p.most, page.Total)
	switch {
	case p.err != nil:
	case page.Info.HasNext && (page.Info.Cursor == "" || p.pages == maxPages):
		p.err = errEndlessPages
	case page.Info.HasNext:
		return true
	case len(p.edges) < p.least || len(p.edges) > p.most:
		p.err = errWrongTotal
	}
	if p.err != nil {
		p.edges = nil
	}
	return false
}

// readEach reads a connection of each of some nodes, and returns them by their ids. Each query has the next pages of several.
func readEach[Edge any](ctx context.Context, api rest, c connection, ids []string) (map[string]*paging[Edge], error) {
	all := map[string]*paging[Edge]{}
	var waiting []string
	for _, id := range ids {
		if all[id] == nil {
			all[id], waiting = &paging[Edge]{}, append(waiting, id)
		}
	}
	size := lastSize(api, c)
	for len(waiting) > 0 {
		batch := waiting[:min(len(waiting), size.batch)]
		var declared, fields []string
		variables := map[string]any{}
		for i, id := range batch {
			cursor := fmt.Sprint("after", i)
			declared = append(declared, fmt.Sprintf("$id%d: ID!, $%s: String", i, cursor))
			fields = append(fields, fmt.Sprintf("n%d: node(id: $id%[1]d) { ... on %s { %s } }", i, c.on, c.selection(size.page, cursor)))
			variables[fmt.Sprint("id", i)], variables[cursor] = id, all[id].cursor
		}
		answers, failed, err := query(ctx, api, fmt.Sprintf("query(%s) {\n%s\n}", strings.Join(declared, ", "), strings.Join(fields, "\n")), variables)
		if size.shrinksAfter(err, len(batch)) {
			continue
		}
		if errors.Is(err, errTooCostly) { // No query is smaller, so the fault is this one node's.
			failed, err = map[string]error{"n0": err}, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%s.%s: %w", c.on, c.field, err)
		}
		size.remember(api, c)
		waiting = waiting[len(batch):]
		for i, id := range batch {
			alias := fmt.Sprint("n", i)
			var node struct{ Page json.RawMessage }
			_ = json.Unmarshal(answers[alias], &node) // Without a page, take fails.
			if all[id].take(node.Page, failed[alias]) {
				waiting = append(waiting, id)
			}
		}
	}
	return all, nil
}

// readOne reads a connection of one node.
func readOne[Edge any](ctx context.Context, api rest, c connection, id string) ([]Edge, error) {
	c.batch = 1
	all, err := readEach[Edge](ctx, api, c, []string{id})
	if err != nil {
		return nil, err
	}
	return all[id].edges, atPath(c.on+"."+c.field, all[id].err)
}

// readTop reads a connection that belongs to no node.
func readTop[Edge any](ctx context.Context, api rest, c connection) ([]Edge, error) {
	var read paging[Edge]
	for {
		answers, failed, err := query(ctx, api, "query($after: String) {\n"+c.selection(pageSize, "after")+"\n}", map[string]any{"after": read.cursor})
		if err != nil {
			return nil, atPath(c.field, err)
		}
		if !read.take(answers["page"], failed["page"]) {
			return read.edges, atPath(c.field, read.err)
		}
	}
}
