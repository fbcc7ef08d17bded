// Package githubapi answers code searches as GitHub Enterprise Server's REST API does, so that gh and GitHub's other
// clients can use Spur. It is a client of the public API, with its caller's token.
package githubapi

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/inprocess"
)

const (
	// Prefix begins every path of GitHub's API.
	Prefix = "/api/v3/"
	// Route is the one that is served.
	Route = "GET " + Prefix + "search/code"

	// These are GitHub's.
	defaultPerPage, maxPerPage = 30, 100
	// usualLinkBytes leaves room for the other headers in the 4 KiB that nginx has for all, by default.
	usualLinkBytes = 3 << 10
)

// Server is safe for concurrent use.
type Server struct {
	spur  *client.Client
	walks walks
}

// New takes the handler of /api/v1/.
func New(spur http.Handler) *Server {
	return &Server{inprocess.Client(spur), walks{lru.New[walk, remembered](walksBytes)}}
}

// request is one page of a search.
type request struct {
	// typed is the query as the client sent it, and query what that means in Spur's language.
	typed, query  string
	page, perPage int
	// check is that of the page's number, or zero.
	check int
	// isGh says that `gh search code` has sent it.
	isGh bool
	// snapshot and resume come from a Link.
	snapshot string
	resume   place
	// isNext says that the Link was that to the next page.
	isNext bool
	// needsAllLocations says that usualLocations have proved too few.
	needsAllLocations bool
}

// SearchCode answers a request for Route, or returns why it can't. Refusal puts that in GitHub's form. Links begin with site.
// caller is the same for all of one caller's requests.
func (s *Server) SearchCode(w http.ResponseWriter, r *http.Request, site, caller string) error {
	req, err := readRequest(r)
	if err != nil {
		return err
	}
	ctx := inprocess.OnBehalfOf(r)
	found, err := s.findNumbered(ctx, req, caller)
	if err != nil {
		return err
	}
	items, err := s.describe(ctx, site, found)
	if err != nil {
		return err
	}
	if links := linksOf(site+r.URL.Path, req, found); links != "" {
		w.Header().Set("Link", links)
	}
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	return writeAnswer(w, found, items)
}

func readRequest(r *http.Request) (req request, err error) {
	params := r.URL.Query()
	number := func(name string, fallback int) int {
		n, problem := strconv.ParseUint(cmp.Or(params.Get(name), "0"), 10, 31)
		if problem != nil {
			err = api.Errorf(api.CodeInvalidRequest, "Give a whole number, or leave it out.", "%s is %.40q", name, params.Get(name))
		}
		return cmp.Or(int(n), fallback)
	}
	req = request{
		typed: params.Get("q"), page: number("page", 1), perPage: min(number("per_page", defaultPerPage), maxPerPage),
		snapshot: params.Get("snapshot"), resume: place{cursor: params.Get("cursor")},
	}
	// `gh api` quotes nothing. It sends the same headers if its user asks for text matches, but seldom both numbers.
	isSearchCommand := strings.Contains(r.Header.Get("Accept"), "text-match") && params.Has("page") && params.Has("per_page") && !req.isLinked()
	req.isGh = strings.HasPrefix(r.UserAgent(), "GitHub CLI") && isSearchCommand
	req.isNext = params.Has("cursor_at")
	if !req.isLinked() {
		req.check, req.page = splitNumber(req.page)
	}
	if req.resume.cursor != "" {
		req.resume.items = number("cursor_at", 0)
	}
	if err != nil {
		return req, err
	}
	// A client may change only the page in a link, and so go back to before its cursor.
	if req.resume.items > req.first() {
		req.resume, req.isNext = place{}, false
	}
	if req.page == 0 || req.first()-req.resume.items > maxSkipped {
		return req, api.Errorf(api.CodeInvalidRequest, "Follow the Link headers, which have no such limit, or narrow the query.", "page= alone reaches only the first %d results", maxSkipped)
	}
	req.query, err = translate(req.typed, req.isGh)
	return req, err
}

// isLinked is false for a page that is asked for by its number alone.
func (r request) isLinked() bool { return r.snapshot != "" || r.resume.cursor != "" }

// first returns how many items come before the page.
func (r request) first() int { return (r.page - 1) * r.perPage }

// linksOf returns the Link header. Each link has the snapshot, and the next one also a cursor, so that it needn't pass the earlier pages again.
func linksOf(address string, req request, found *page) string {
	var links []string
	add := func(relation string, page int, from place) {
		params := url.Values{"q": {req.typed}, "page": {strconv.Itoa(page)}, "per_page": {strconv.Itoa(req.perPage)}, "snapshot": {found.snapshot}}
		switch {
		case relation != "next":
		case req.hasCheckedNext():
			params.Del("snapshot")
			params.Set("page", strconv.Itoa(checkOf(found.digest.Sum64())*checkedPages+page))
		default:
			params.Set("cursor", from.cursor)
			params.Set("cursor_at", strconv.Itoa(from.items))
		}
		if (page-1)*req.perPage-from.items <= maxSkipped {
			links = append(links, fmt.Sprintf(`<%s?%s>; rel="%s"`, address, params.Encode(), relation))
		}
	}
	if found.hasMore() {
		add("next", req.page+1, found.next)
	}
	needed := len(links)
	if found.hasMore() {
		add("last", (found.total+req.perPage-1)/req.perPage, place{})
	}
	if req.page > 1 {
		add("prev", req.page-1, place{})
		add("first", 1, place{})
	}
	if all := strings.Join(links, ", "); len(all) <= usualLinkBytes {
		return all
	}
	return strings.Join(links[:needed], ", ")
}

// Refusal returns the status and the body with which GitHub would refuse a request.
func Refusal(refusal *api.Error) (status int, body any) {
	message := refusal.Message + ". " + refusal.Hint
	if refusal.Suggestion != "" {
		message += " Try: " + refusal.Suggestion
	}
	status = refusal.Status()
	if status != http.StatusBadRequest && status != http.StatusUnprocessableEntity {
		return status, map[string]any{"message": message, "status": strconv.Itoa(status)}
	}
	// For this status, gh prints the first of errors in place of the message.
	cause := map[string]string{"message": message, "resource": "Search", "field": "q", "code": "invalid"}
	return http.StatusUnprocessableEntity, map[string]any{"message": message, "status": "422", "errors": []any{cause}}
}
