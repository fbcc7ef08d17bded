package githubapi

import (
	"context"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/spur-search/spur/api"
)

// matchesPerLine keeps a page of minified files within the memory that the gateway reserves for a request.
const matchesPerLine = 50

// search adds the items of one of Spur's pages to a page, and returns the rest of that answer.
//
// One file may have megabytes of locations. So the answer is read as it arrives, and only the page's own items are kept.
func (s *Server) search(ctx context.Context, search api.SearchRequest, into *page) (*api.SearchResponse, error) {
	body, err := s.spur.StreamSearch(ctx, search)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	answer := new(api.SearchResponse)
	err = json.UnmarshalRead(body, answer, json.WithUnmarshalers(json.JoinUnmarshalers(
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *[]api.Result) error { return eachElement(d, into.endResult) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *[]api.Location) error { return eachElement(d, into.addLocation) }),
		json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ *map[string]string) error { return d.SkipValue() }),
	)))
	if err != nil {
		return nil, errAgain("the search broke off: %v", err)
	}
	for i, h := range into.hits {
		if links, ok := answer.WebURLs[h.Repo]; ok {
			into.hits[i].links = links
		}
	}
	return answer, nil
}

// eachElement decodes an array one element at a time.
func eachElement[T any](d *jsontext.Decoder, take func(*T)) error {
	if open, err := d.ReadToken(); err != nil || open.Kind() == 'n' {
		return err
	}
	for d.PeekKind() != ']' {
		var element T
		if err := json.UnmarshalDecode(d, &element); err != nil {
			return err
		}
		take(&element)
	}
	_, err := d.ReadToken()
	return err
}

// addLocation takes the next item of the search.
func (p *page) addLocation(at *api.Location) {
	if p.seen < p.end {
		fmt.Fprintf(p.digest, "%q %q %q\n", at.Repo, at.Commit, api.DecodePath(at.Path, at.PathBase64))
	}
	if p.first <= p.seen && p.seen < p.end {
		p.hits = append(p.hits, hit{Location: *at})
	}
	p.seen++
	if p.seen == p.first {
		p.digestOfEarlier = p.digest.Sum64()
	}
}

// endResult gives a file's lines to those of its locations that are on the page.
func (p *page) endResult(result *api.Result) {
	own := p.hits[p.described:]
	p.described = len(p.hits)
	p.lacksLines = p.lacksLines || len(own) > 0 && len(result.Lines) == 0 && result.MoreLines
	if !p.file.isCut || p.file.blob == result.Blob {
		p.file.add(result, p.seen)
	}
	for i, line := range result.Lines {
		result.Lines[i].Ranges = slices.Clone(line.Ranges[:min(len(line.Ranges), matchesPerLine)])
	}
	for i := range own {
		own[i].blob, own[i].lines = result.Blob, result.Lines
	}
}

// fileRun is the results of one file, which has several if its lines differ by location.
type fileRun struct {
	blob    string
	results int
	// It has the search's items from first to before end. isCut says that the file has more locations than that.
	first, end int
	isCut      bool
}

// add takes the search's next result, whose items are those before end.
func (f *fileRun) add(result *api.Result, end int) {
	if f.blob != result.Blob {
		*f = fileRun{blob: result.Blob, first: f.end}
	}
	f.results++
	f.end, f.isCut = end, f.isCut || result.MoreLocations
}
