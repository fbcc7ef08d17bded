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

	"golang.org/x/time/rate"
)

// listingTries lets a listing begin again when it has changed under its pages.
const listingTries = 3

var (
	errWrongTotal = errors.New("its pages don't add up to its total")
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
func list[T any](ctx context.Context, r rest, path string) (items []T, err error) {
	for range listingTries {
		items, err = listOnce[T](ctx, r, path)
		if !errors.Is(err, errWrongTotal) {
			break
		}
	}
	return items, atPath(path, err)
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

func listOnce[T any](ctx context.Context, r rest, first string) (items []T, _ error) {
	path, own, _ := strings.Cut(first, "?")
	sizeParam := "per_page"
	if r.kind == Gitea {
		sizeParam = "limit"
	}
	firstQuery := strings.TrimPrefix(fmt.Sprintf("%s&%s=%d", own, sizeParam, pageSize), "&")
	// Gitea gives some listings whole, and with no bound, unless a page is named.
	query, seen := firstQuery+"&page=1", map[int64]bool{}
	var firstTotal, lastTotal, rows int
	for number := 1; number <= maxPages; number++ {
		page, err := r.readPage(ctx, path+"?"+query)
		if err != nil {
			return nil, err
		}
		if number == 1 {
			firstTotal, lastTotal = page.total, page.total
		}
		before := len(items)
		for _, text := range page.items {
			var key identified
			var item T
			if err := cmp.Or(json.Unmarshal(text, &key), decodeWhole(text, &item)); err != nil {
				return nil, err
			}
			if key.ID == 0 {
				return nil, fmt.Errorf("it lists something with no id; is it a %s host?", r.kind)
			}
			if !seen[key.ID] {
				seen[key.ID], items = true, append(items, item)
			}
		}
		rows += len(page.items)
		hasTotal := page.total != noTotal
		// A deletion moves a row to a page that has been read. An insertion only repeats one, so the total may grow.
		switch {
		case page.total < lastTotal:
			return nil, errWrongTotal
		case r.totalsDrift && len(items) == before && page.total == lastTotal:
			return items, nil
		case r.totalsDrift:
		case !hasTotal && page.next == "", rows == page.total && len(items) >= firstTotal:
			return items, nil
		case hasTotal && (rows >= page.total || len(page.items) == 0):
			return nil, errWrongTotal
		}
		lastTotal = page.total
		// Gitea has no link from a page of teams, members or collaborators.
		query = cmp.Or(page.next, firstQuery+"&page="+strconv.Itoa(number+1))
	}
	return nil, errEndlessPages
}

// noTotal is that of GitHub's listings, and of GitLab's long ones.
const noTotal = -1

type restPage struct {
	items []json.RawMessage
	total int
	// next is the query of the next page, if the host links to one. The rest of the link isn't used, since a proxy may have hidden the host's address.
	next string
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
