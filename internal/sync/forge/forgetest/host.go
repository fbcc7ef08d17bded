// Package forgetest has mocks of GitHub and GitLab, which follow their documentation: its pages, rate limits and
// partial errors. Each also says who can read what, one person at a time, as that documentation does.
package forgetest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"time"
)

// Token is what both mocks accept.
const Token = "t0ken-of-the-mock"

// Object is one of JSON.
type Object = map[string]any

// Size is how large a random host is.
type Size struct{ Users, Groups, Repos int }

// created is when every repository was.
var created = time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)

// Common is what both mocks have.
type Common struct {
	// Mutex is held during each request. Hold it to change a mock that is in use.
	sync.Mutex
	// Trouble may answer a request in the host's place, and then returns true.
	Trouble func(http.ResponseWriter, *http.Request) bool
	// PageSize is the most that a page has, if that is under 100.
	PageSize int
	// Limited counts the requests that were refused for a rate limit, and Spent what each limit has counted.
	Limited int
	Spent   map[string]int

	windows map[string]*window
}

type window struct {
	ends time.Time
	used int
}

// charge counts a request against a limit, and sets the headers that describe that. It returns false if the limit is used up.
func (c *Common) charge(w http.ResponseWriter, name string, cost, limit int, period time.Duration) bool {
	if c.windows == nil {
		c.windows, c.Spent = map[string]*window{}, map[string]int{}
	}
	if c.windows[name] == nil || !time.Now().Before(c.windows[name].ends) {
		c.windows[name] = &window{ends: time.Now().Add(period)}
	}
	current := c.windows[name]
	isWithin := current.used+cost <= limit
	if isWithin {
		current.used += cost
		c.Spent[name] += cost
	} else {
		c.Limited++
	}
	w.Header().Set("X-RateLimit-Limit", strconv.Itoa(limit))
	w.Header().Set("X-RateLimit-Remaining", strconv.Itoa(limit-current.used))
	w.Header().Set("X-RateLimit-Reset", strconv.FormatInt(current.ends.Unix()+1, 10))
	return isWithin
}

func (c *Common) pageSize(asked, usual int) int {
	if asked == 0 {
		asked = usual
	}
	if c.PageSize > 0 {
		return min(asked, c.PageSize)
	}
	return min(asked, 100)
}

// servePage answers with the numbered page that a request asks for.
func (c *Common) servePage(w http.ResponseWriter, r *http.Request, count int, item func(i int) Object) {
	size, page := c.pageSize(int(number(r.FormValue("per_page"))), 20), max(1, int(number(r.FormValue("page"))))
	items := []Object{}
	for i := (page - 1) * size; i < min(count, page*size); i++ {
		items = append(items, item(i))
	}
	if page*size < count {
		w.Header().Set("X-Next-Page", strconv.Itoa(page+1))
		linkTo(w, r, "page", page+1)
	}
	reply(w, items)
}

// linkTo names the next page at an address that only the host's proxy can reach.
func linkTo(w http.ResponseWriter, r *http.Request, param string, value any) {
	query := r.URL.Query()
	query.Set(param, fmt.Sprint(value))
	w.Header().Set("Link", fmt.Sprintf(`<http://behind-a-proxy.invalid%s?%s>; rel="next"`, r.URL.EscapedPath(), query.Encode()))
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64) // An absent parameter is 0.
	return n
}

func reply(w http.ResponseWriter, answer any) {
	_ = json.NewEncoder(w).Encode(answer) // If the client has gone, there is no one to tell.
}

func refuse(w http.ResponseWriter, status int) {
	w.WriteHeader(status)
	reply(w, Object{"message": http.StatusText(status)})
}

// some returns up to so many different numbers from 1 to top.
func some(rng *rand.Rand, most, top int) (ids []int64) {
	seen := map[int]bool{}
	for range rng.IntN(most + 1) {
		if n := 1 + rng.IntN(top); !seen[n] {
			seen[n], ids = true, append(ids, int64(n))
		}
	}
	return ids
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// InMemory is an http.RoundTripper that reaches a handler with no network, so that a test's clock can be a fake one.
type InMemory struct {
	Handler http.Handler
	Latency time.Duration
}

// RoundTrip implements http.RoundTripper.
func (m InMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.Latency > 0 {
		time.Sleep(m.Latency)
	}
	answer := httptest.NewRecorder()
	m.Handler.ServeHTTP(answer, r)
	response := answer.Result()
	response.Request = r
	return response, nil
}
