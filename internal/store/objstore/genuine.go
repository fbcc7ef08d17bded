package objstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"
)

// rootWithin is how far into an XML answer its first element must begin.
const rootWithin = 1024

// pageType matches the content types of a proxy's own pages. No object has one.
var pageType = regexp.MustCompile(`(?i)^text/|html|json|xml`)

// genuine fails the answers that a proxy gave in the store's place. The S3 client would take
// a page for an empty listing, for an object or for a finished delete, and any 404 for an absent object.
type genuine struct{ http.RoundTripper }

func (g genuine) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := g.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if isFromStore(request, response) {
		// The S3 client refuses an object without this header, which a proxy may drop. All stamps are then alike.
		if response.Header.Get("Last-Modified") == "" {
			response.Header.Set("Last-Modified", time.Unix(0, 0).UTC().Format(http.TimeFormat))
		}
		return response, nil
	}
	_ = response.Body.Close() // Nothing was written to it.
	return nil, fmt.Errorf("the answer %q isn't S3's; is a proxy answering in the store's place?", response.Status)
}

func isFromStore(request *http.Request, response *http.Response) bool {
	switch {
	case response.StatusCode == http.StatusNotFound:
		// The answer to a HEAD has no body, so its caller must confirm it.
		return request.Method == http.MethodHead || hasRoot(response, "Error")
	case response.StatusCode >= http.StatusMultipleChoices:
		return true // It is a failure, whoever says so.
	case request.Method == http.MethodPut:
		return true // See send.
	case request.Method == http.MethodDelete:
		return response.StatusCode == http.StatusNoContent
	case request.URL.Query().Has("list-type"):
		return hasRoot(response, "ListBucketResult")
	}
	// An object that another tool copied may have lost its checksum.
	return response.Header.Get("X-Amz-Meta-"+checksumKey) != "" || !pageType.MatchString(response.Header.Get("Content-Type"))
}

// hasRoot reports whether the body is XML whose first element has this name. The body stays readable.
func hasRoot(response *http.Response, name string) bool {
	var read bytes.Buffer
	body := response.Body
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, body), body}
	decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(body, rootWithin), &read))
	for {
		token, err := decoder.Token()
		if err != nil {
			return false
		}
		element, isElement := token.(xml.StartElement)
		if isElement {
			return element.Name.Local == name
		}
	}
}
