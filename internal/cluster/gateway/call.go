package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/githubapi"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// keptBuffer is the largest buffer that is worth keeping for another request.
	keptBuffer = 8 << 20
	// lingerTime is how long a refused client may go on sending. Many read no
	// answer until they have sent everything, and would see only a reset connection.
	lingerTime = 10 * time.Second
	// smallBody is what net/http itself reads and drops after a refusal.
	smallBody = 256 << 10
)

const jsonType = "application/json"

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycle(buf *bytes.Buffer) {
	if buf.Cap() <= keptBuffer {
		buf.Reset()
		buffers.Put(buf)
	}
}

// call is one request and its answer. Reading it reads the body, and writing
// it writes the answer; either fails if the client stalls.
type call struct {
	w       http.ResponseWriter
	r       *http.Request
	control *http.ResponseController
	id      string
	began   time.Time
	// who is set before a handler runs. On an open route it is anonymous.
	who auth.Principal
	// behindTLS says that users come by HTTPS, whatever this request came by.
	behindTLS bool
	trail     trail
	// resourceMetadata, if set, is the URL at which a caller who gets 401 learns how to sign in.
	resourceMetadata string
	// checkProof fails once the caller's admin token, JWT or cookie has been withdrawn, of which the catalog knows nothing.
	checkProof func() error
	// changed says that the catalog has confirmed a change of the request's. mayHaveChanged says that a write failed with no known outcome.
	changed, mayHaveChanged bool
	// read says that the body has ended, and written that the answer has begun.
	read, written, lingering bool
	// stalled says that the client fell silent in the middle of the body.
	stalled bool
	// endsByClose says that only the connection's close marks the answer's end.
	endsByClose bool
	stallTime   time.Duration
	// outer is set for a request that the handler of another has made, within the process.
	outer *call

	// The rest is the door's. body is all of the request's, unless its route is streamed.
	body        []byte
	client      *admit.Client
	account     admit.Caller
	room, lobby *admit.Queue
	held        []*admit.Ticket
	endTurn     func()
	// catalogWork is charged when the turn ends, besides what that was taken for.
	catalogWork time.Duration
	// answerHasRoom says that the route takes room for its answer beforehand.
	answerHasRoom bool
}

func newCall(w http.ResponseWriter, r *http.Request, id string, stallTime time.Duration) *call {
	header := w.Header()
	header["X-Request-Id"] = []string{id}
	header["X-Content-Type-Options"] = []string{"nosniff"}
	// No cache may show an answer after the right to it has ended.
	header["Cache-Control"] = []string{"no-store"}
	c := &call{w: w, control: http.NewResponseController(w), id: id, began: time.Now(), read: r.ContentLength == 0, stallTime: stallTime, endTurn: func() {}}
	c.outer, _ = r.Context().Value(outerKey{}).(*call)
	c.client = admit.NewClient(c.breakOff)
	c.r = r.WithContext(admit.WithClient(r.Context(), c.client))
	return c
}

// briefly returns the context for a request that only talks to the catalog.
func (c *call) briefly() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.r.Context(), catalogTimeout)
}

// decode reads the body into v. An empty body leaves v as it is.
func (c *call) decode(v any) error {
	if len(c.body) == 0 {
		return nil
	}
	// A misspelt field must not pass for a default, least of all in access settings.
	if err := json.Unmarshal(c.body, v, json.RejectUnknownMembers(true), nullListsAreEmpty); err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Send one JSON object, with the fields in docs/api.md.", "the body is wrong: %.300s", err.Error())
	}
	return nil
}

// params is a URL's query. After a value that is wrong, err says so.
type params struct {
	url.Values
	err error
}

// params refuses a query that doesn't parse, since dropping a part of it would answer another question.
func (c *call) params() *params {
	values, err := url.ParseQuery(c.r.URL.RawQuery)
	if err != nil {
		return &params{values, api.Errorf(api.CodeInvalidRequest, "Percent-encode each value.", "the URL's query is wrong: %.200s", err.Error())}
	}
	return &params{Values: values}
}

func (p *params) number(name string) int {
	n, err := strconv.Atoi(cmp.Or(p.Get(name), "0"))
	if err != nil {
		p.err = api.Errorf(api.CodeInvalidRequest, "Give a whole number, or leave it out.", "%s is %.40q", name, p.Get(name))
	}
	return n
}

func (p *params) flag(name string) bool {
	on, err := strconv.ParseBool(cmp.Or(p.Get(name), "false"))
	if err != nil {
		p.err = api.Errorf(api.CodeInvalidRequest, "Give true or false.", "%s is %.40q", name, p.Get(name))
	}
	return on
}

// answer sends v as JSON, with status 200.
func (c *call) answer(v any) error { return c.sendJSON(http.StatusOK, v) }

func (c *call) sendJSON(status int, v any) error {
	buf := buffers.Get().(*bytes.Buffer)
	defer recycle(buf)
	if err := api.Encode(buf, v); err != nil {
		return err
	}
	if status == http.StatusOK {
		if err := c.holdAnswer(buf.Bytes()); err != nil {
			return err
		}
	}
	return c.send(status, jsonType, buf.Bytes())
}

func (c *call) send(status int, contentType string, body []byte) error {
	if status == http.StatusOK {
		if err := c.recordDisclosure(outcomeOK); err != nil {
			return err
		}
	}
	c.w.Header()["Content-Type"] = []string{contentType}
	c.w.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	c.WriteHeader(status)
	_, err := c.Write(body)
	return err
}

// The outcomes of a request that aren't the code of an api.Error.
const (
	outcomeOK   = "ok"
	outcomeLeft = "client_left"
)

// refusalOf hides an internal error from the caller, since it may name what they can't read.
func (c *call) refusalOf(err error) *api.Error {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	switch {
	case isRefusal && refusal.Code == wire.CodeLeaseEnded:
		return &api.Error{Code: api.CodeUnavailable, Message: refusal.Message, Hint: refusal.Hint, RetryAfter: leaseRetryAfter}
	case isRefusal && refusal.Code == wire.CodeNoRoom:
		return &api.Error{Code: api.CodeTooLarge, Message: refusal.Message, Hint: refusal.Hint, RetryAfter: time.Minute}
	case isRefusal && refusal.Code == api.CodeUnavailable && c.who.Role != auth.Admin:
		return c.withoutCause(*refusal)
	case isRefusal:
		return refusal
	}
	hint := "Try again shortly."
	if c.who.Writes() {
		hint += " A write has landed whole or not at all."
	}
	return api.Errorf(api.CodeUnavailable, hint,
		"a part of the cluster isn't answering; the gateway's log has the cause, under request %s", c.id)
}

// withoutCause keeps of an outage only what has failed. Its cause follows a colon, as in any wrapped error, and may
// hold addresses and paths. It may come from another process, so only its text is left to go by.
func (c *call) withoutCause(outage api.Error) *api.Error {
	if what, _, hasCause := strings.Cut(outage.Message, ": "); hasCause {
		outage.Message = what + "; the gateway's log has the cause, under request " + c.id
	}
	return &outage
}

// finish answers with err, if there is one, and returns the request's outcome. If the answer has begun, it breaks the connection off.
func (c *call) finish(err error) string {
	if err == nil {
		c.endAnswer()
		return outcomeOK
	}
	refusal, left := c.refusalOf(err), c.r.Context().Err() != nil
	forOAuth, isOAuth := errors.AsType[*auth.OAuthError](err)
	switch {
	case c.written:
		c.breakOff()
	case isOAuth:
		_ = c.sendJSON(refusal.Status(), forOAuth) // If the client has gone, there is no one to tell.
	default:
		c.refuse(refusal)
	}
	if left {
		return outcomeLeft
	}
	return refusal.Code
}

func (c *call) refuse(refusal *api.Error) {
	switch status := refusal.Status(); {
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable, refusal.RetryAfter > 0:
		c.w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(refusal.RetryAfter.Seconds())))))
	case status == http.StatusUnauthorized:
		challenge := `Bearer realm="spur"`
		if c.r.Header.Get("Authorization") != "" {
			challenge += `, error="invalid_token"`
		}
		c.w.Header().Set("WWW-Authenticate", challenge)
		if c.who.Proof == auth.ByCookie {
			c.clearCookie()
		}
	}
	if !c.read && !c.stalled && (c.r.ContentLength < 0 || c.r.ContentLength > smallBody) {
		c.lingering = c.control.EnableFullDuplex() == nil
		// A client that is refused as busy comes back. A new connection would cost more than its refusal, and a flood of those fills a core.
		if !c.lingering || refusal.Code != api.CodeRateLimited {
			c.w.Header().Set("Connection", "close")
		}
	}
	_ = c.sendRefusal(refusal) // If the client has gone, there is no one to tell.
}

// sendRefusal sends plain words to a person who has opened the URL in a browser, as with the page's Raw link, and JSON to all others.
func (c *call) sendRefusal(refusal *api.Error) error {
	// Browsers send this header only when they load a page. Some HTTP libraries accept HTML by default, so Accept wouldn't tell.
	if c.r.Header.Get("Upgrade-Insecure-Requests") != "" {
		return c.send(refusal.Status(), "text/plain; charset=utf-8", []byte(refusal.Message+"\n\n"+refusal.Hint+"\n"))
	}
	if strings.HasPrefix(c.r.URL.Path, githubapi.Prefix) {
		return c.sendJSON(githubapi.Refusal(refusal))
	}
	return c.sendJSON(refusal.Status(), api.ErrorResponse{Error: refusal})
}

// linger sends a refusal off, then drops what is left of the body. If that doesn't end, no other request can follow it on its connection.
func (c *call) linger() {
	if c.lingering && !c.dropsBody() && c.r.ProtoMajor == 1 {
		c.breakOff()
	}
}

func (c *call) dropsBody() bool {
	if c.control.Flush() != nil || c.control.SetReadDeadline(time.Now().Add(min(lingerTime, c.stallTime))) != nil {
		return false
	}
	_, err := io.Copy(io.Discard, c.r.Body)
	return err == nil
}
