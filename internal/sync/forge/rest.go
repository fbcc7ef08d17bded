package forge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/time/rate"
)

// listingTries lets a listing begin again when it has changed under its pages. One of several pages takes two tries at best.
const listingTries = 5

var (
	errWrongTotal = errors.New("its pages don't add up to its total")
	errShifting   = errors.New("rows keep leaving it while its pages are read")
	nextLink      = regexp.MustCompile(`<([^>]*)>;\s*rel="next"`)
)

// rest reads a host's JSON strictly. The hosts' own clients take an absent field for false, and a short listing for a whole one.
type rest struct {
	// base ends with a slash.
	base   string
	client *http.Client
	kind   Kind
	// ignoresTotals has listings go by their links alone. Gitea's totals count repositories that a lesser token isn't shown.
	ignoresTotals bool
	// totalsDrift has listings go on until a page is empty. Gitea's totals for a team are stored counts, which parallel changes leave wrong for good.
	totalsDrift bool
	// pace is nil if requests needn't wait for each other.
	pace *rate.Limiter
	// onPage is given the header of each page of a listing, unless it is nil.
	onPage func(http.Header)
	// lastReadings, unless it is nil, keeps the ids of each listing by its path, to stand for the first reading of the next.
	lastReadings *sync.Map
	// querySizes has the last querySize of each GraphQL connection that has worked after a cut.
	querySizes *sync.Map
}

// call sends a request, which has JSON as its body unless that is nil.
func (r rest) call(ctx context.Context, method, path string, body []byte) ([]byte, http.Header, error) {
	if r.pace != nil {
		if err := r.pace.Wait(ctx); err != nil {
			return nil, nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, r.base+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := r.client.Do(request)
	if failed, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = failed.Err
	}
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return answer, response.Header, err
}

// get reads one object.
func get[T any](ctx context.Context, r rest, path string) (object T, _ http.Header, _ error) {
	answer, header, err := r.call(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = decodeWhole(answer, &object)
	}
	return object, header, atPath(path, err)
}

// list reads every page of a listing of objects that have ids. It has all that exist throughout, or it is an error.
//
// When a row leaves between two numbered pages, another moves to the page that has been read. Totals don't always show that:
// GitHub gives none, and a new row can make up for the lost one. So such a listing counts only once it has every row
// of the reading before it. No row left during that reading, which was therefore whole.
func list[T any](ctx context.Context, r rest, path string) (_ []T, err error) {
	before := r.lastReading(path)
	for range listingTries {
		var now reading[T]
		now, err = listOnce[T](ctx, r, path)
		if errors.Is(err, errWrongTotal) {
			continue
		}
		if err != nil {
			break
		}
		if !now.mayShift || (before != nil && includes(now.ids, before)) {
			r.noteReading(path, now.ids)
			return now.items, nil
		}
		before, err = now.ids, errShifting
	}
	return nil, atPath(path, err)
}

// reading is one pass through a listing's pages.
type reading[T any] struct {
	items []T
	ids   idSet
	// mayShift says that it has numbered pages, and more than one.
	mayShift bool
}

type idSet map[int64]bool

func includes(all, some idSet) bool {
	for id := range some {
		if !all[id] {
			return false
		}
	}
	return true
}

func (r rest) lastReading(path string) idSet {
	if r.lastReadings == nil {
		return nil
	}
	stored, _ := r.lastReadings.Load(path)
	ids, _ := stored.(idSet)
	return ids
}

func (r rest) noteReading(path string, ids idSet) {
	if r.lastReadings != nil {
		r.lastReadings.Store(path, ids)
	}
}

func atPath(path string, err error) error {
	if err == nil {
		return nil
	}
	path, _, _ = strings.Cut(path, "?")
	return fmt.Errorf("%s: %w", path, err)
}

// identified is any object of a host's.
type identified struct {
	ID int64 `json:"id" need:"true"`
}

func listOnce[T any](ctx context.Context, r rest, first string) (read reading[T], _ error) {
	path, own, _ := strings.Cut(first, "?")
	sizeParam := "per_page"
	if r.kind == Gitea {
		sizeParam = "limit"
	}
	firstQuery := strings.TrimPrefix(fmt.Sprintf("%s&%s=%d", own, sizeParam, pageSize), "&")
	// Gitea gives some listings whole, and with no bound, unless a page is named.
	query := firstQuery + "&page=1"
	read.ids = idSet{}
	var firstTotal, lastTotal, rows int
	for number := 1; number <= maxPages; number++ {
		page, err := r.readPage(ctx, path+"?"+query)
		if err != nil {
			return read, err
		}
		if number == 1 {
			firstTotal, lastTotal = page.total, page.total
		}
		before := len(read.items)
		for _, text := range page.items {
			var key identified
			var item T
			if err := cmp.Or(json.Unmarshal(text, &key), decodeWhole(text, &item)); err != nil {
				return read, err
			}
			if key.ID == 0 {
				return read, fmt.Errorf("it lists something with no id; is it a %s host?", r.kind)
			}
			if !read.ids[key.ID] {
				read.ids[key.ID], read.items = true, append(read.items, item)
			}
		}
		rows += len(page.items)
		hasTotal := page.total != noTotal
		// An empty page under the same total only shows where the listing ends.
		if number > 1 && !strings.Contains(own, gitLabKeyset) && (len(page.items) > 0 || !hasTotal) {
			read.mayShift = true
		}
		// A deletion moves a row to a page that has been read. An insertion only repeats one, so the total may grow.
		switch {
		case page.total < lastTotal:
			return read, errWrongTotal
		case r.totalsDrift && len(read.items) == before && page.total == lastTotal:
			return read, nil
		case r.totalsDrift:
		case !hasTotal && !page.hasNext, rows == page.total && len(read.items) >= firstTotal:
			return read, nil
		case hasTotal && (rows >= page.total || len(page.items) == 0):
			return read, errWrongTotal
		}
		lastTotal = page.total
		// Gitea has no link from a page of teams, members or collaborators.
		query = cmp.Or(page.next, firstQuery+"&page="+strconv.Itoa(number+1))
	}
	return read, errEndlessPages
}

// noTotal is that of GitHub's listings, and of GitLab's long ones.
const noTotal = -1

type restPage struct {
	items []json.RawMessage
	total int
	// next is the query of the next page, if the host links to one. The rest of the link isn't used, since a proxy may have hidden the host's address.
	next string
	// hasNext is also set by GitLab's own header, which a proxy that drops links leaves.
	hasNext bool
}

func (r rest) readPage(ctx context.Context, path string) (page restPage, _ error) {
	answer, header, err := r.call(ctx, http.MethodGet, path, nil)
	if err != nil {
		return page, err
	}
	if r.onPage != nil {
		r.onPage(header)
	}
	var search struct{ Data json.RawMessage }
	if r.kind == Gitea && json.Unmarshal(answer, &search) == nil && search.Data != nil {
		answer = search.Data
	}
	if json.Unmarshal(answer, &page.items) != nil || page.items == nil && r.kind != Gitea {
		return page, fmt.Errorf("the answer is no list; is it a %s host?", r.kind)
	}
	page.total, err = strconv.Atoi(cmp.Or(header.Get("X-Total-Count"), header.Get("X-Total")))
	switch {
	case r.ignoresTotals, err != nil && r.kind != Gitea:
		page.total = noTotal
	case err != nil:
		return page, errors.New("the answer has no X-Total-Count")
	}
	if link := nextLink.FindStringSubmatch(header.Get("Link")); link != nil {
		_, page.next, _ = strings.Cut(link[1], "?")
	}
	page.hasNext = page.next != "" || header.Get("X-Next-Page") != ""
	return page, nil
}

// decodeWhole is json.Unmarshal into a struct, which fails if a field with the tag `need` is absent or null.
func decodeWhole(text []byte, into any) error {
	if err := json.Unmarshal(text, into); err != nil {
		return err
	}
	return checkNeeded(text, reflect.TypeOf(into).Elem())
}

// checkNeeded takes JSON that has been decoded into a value of this shape.
func checkNeeded(text []byte, shape reflect.Type) error {
	switch shape.Kind() {
	case reflect.Slice:
		var elements []json.RawMessage
		_ = json.Unmarshal(text, &elements) // What is no list has no elements.
		for _, element := range elements {
			if err := checkNeeded(element, shape.Elem()); err != nil {
				return err
			}
		}
	case reflect.Struct:
		var object map[string]json.RawMessage
		_ = json.Unmarshal(text, &object) // What is no object, such as a time, has no fields.
		for field := range shape.Fields() {
			need, isNeeded := field.Tag.Lookup("need")
			if !isNeeded {
				continue
			}
			name := field.Tag.Get("json")
			if value := object[name]; value == nil || (string(value) == "null" && need != "or null") {
				return fmt.Errorf("the answer has no field %q; the token may lack the right to see it, or the host may be too old", name)
			}
			if err := checkNeeded(object[name], field.Type); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasStatus reports whether an error is a host's refusal with this status.
func hasStatus(err error, status int) bool {
	refusal, isRefusal := errors.AsType[*Refusal](err)
	return isRefusal && refusal.Status == status
}
