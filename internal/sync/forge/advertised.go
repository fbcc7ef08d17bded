package forge

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// flush ends a list of git's packets, and delimiter a part of one.
const flush, delimiter = "0000", "0001"

// OpenRefs returns the commits of the refs that a git URL gives to someone with no login, by name: head, and those with one of the prefixes.
// TryAccess alone doesn't tell what is open. A host may give rights by branch, or ask for a login only at the fetch, and then none is.
func OpenRefs(ctx context.Context, gitURL, head string, prefixes []string) (map[string]string, Access, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var remote uploadPack = &webRemote{url: gitURL}
	if isDaemon(gitURL) {
		remote = &daemonRemote{url: gitURL}
	}
	talk := &conversation{remote: remote, prefixes: append(slices.Clone(prefixes), head), refs: map[string]string{}}
	err := talk.listRefs(ctx)
	if err == nil && talk.refs[head] != "" {
		err = talk.fetchNothing(ctx, talk.refs[head])
	}
	switch {
	case errors.Is(err, errNeedsLogin):
		return nil, Login, nil
	case err != nil:
		return nil, "", fmt.Errorf("%s: %w", undecided, err)
	}
	return talk.refs, Anyone, nil
}

var errNeedsLogin = errors.New("it needs a login")

// uploadPack is a conversation with a git server. Its answers can be read until the context ends, which closes them.
type uploadPack interface {
	greeting(ctx context.Context) (io.Reader, error)
	ask(ctx context.Context, request string) (io.Reader, error)
}

// conversation speaks both of git's protocols. The first lists the refs in its greeting, and the second waits to be asked.
type conversation struct {
	remote   uploadPack
	prefixes []string
	refs     map[string]string
	isSecond bool
	// format repeats the remote's object format, since a SHA-256 repository refuses a client that doesn't agree.
	format string
}

func (c *conversation) note(line string) {
	if strings.HasPrefix(line, "object-format=") {
		c.format = packet(line + "\n")
	}
	c.isSecond = c.isSecond || line == "version 2"
	ref, _, _ := strings.Cut(line, "\x00") // Capabilities follow the first.
	ref, peeled, _ := strings.Cut(ref, " peeled:")
	object, name, _ := strings.Cut(ref, " ")
	if slices.ContainsFunc(c.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
		c.refs[strings.TrimSuffix(name, "^{}")] = cmp.Or(peeled, object) // The first protocol gives a tag's commit in a line of its own.
	}
}

func (c *conversation) listRefs(ctx context.Context) error {
	greeting, err := c.remote.greeting(ctx)
	if err != nil {
		return err
	}
	err = readPackets(greeting, c.note)
	if err != nil || !c.isSecond {
		return err
	}
	request := packet("command=ls-refs\n") + c.format + delimiter + packet("peel\n")
	for _, prefix := range c.prefixes {
		request += packet("ref-prefix " + prefix + "\n")
	}
	listing, err := c.remote.ask(ctx, request+flush)
	if err != nil {
		return err
	}
	return readPackets(listing, c.note)
}

// fetchNothing fetches a commit that it claims to have, so the answer is an empty pack.
func (c *conversation) fetchNothing(ctx context.Context, commit string) error {
	want, have := packet("want "+commit+"\n"), packet("have "+commit+"\n")+packet("done\n")
	request := want + flush + have
	if c.isSecond {
		request = packet("command=fetch\n") + c.format + delimiter + want + have + flush
	}
	answer, err := c.remote.ask(ctx, request)
	if err != nil {
		return err
	}
	_, _, err = readPacket(answer)
	return err
}

func packet(text string) string { return fmt.Sprintf("%04x%s", len(text)+len(flush), text) }

// readPackets shows visit each line up to the end of a list. It passes over the heading that HTTP adds, which is a list of its own.
func readPackets(answer io.Reader, visit func(line string)) error {
	packets, inHeading := bufio.NewReader(answer), false
	for {
		line, isEnd, err := readPacket(packets)
		switch {
		case err != nil:
			return err
		case isEnd && !inHeading:
			return nil
		}
		inHeading = strings.HasPrefix(line, "# service=")
		visit(line)
	}
}

func readPacket(packets io.Reader) (line string, isEnd bool, _ error) {
	var header [len(flush)]byte
	if _, err := io.ReadFull(packets, header[:]); err != nil {
		return "", false, err
	}
	if string(header[:]) == flush {
		return "", true, nil
	}
	size, err := strconv.ParseUint(string(header[:]), 16, 16)
	if err != nil || int(size) < len(header) {
		return "", false, errors.New("the remote doesn't answer as a git server does")
	}
	text := make([]byte, int(size)-len(header))
	_, err = io.ReadFull(packets, text)
	line = strings.TrimSuffix(string(text), "\n")
	if strings.HasPrefix(line, "ERR ") {
		return "", false, fmt.Errorf("the remote says %.200q", line)
	}
	return line, false, err
}

// webRemote is an http or https URL.
type webRemote struct {
	url string
}

func (w *webRemote) greeting(ctx context.Context) (io.Reader, error) {
	response, err := greet(ctx, w.url)
	if err != nil {
		return nil, err
	}
	// As with git, a redirect holds for the next request too.
	w.url, _, _ = strings.Cut(response.Request.URL.String(), refsPath+"?")
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	return bodyOf(response)
}

func (w *webRemote) ask(ctx context.Context, request string) (io.Reader, error) {
	response, err := askAsStranger(ctx, http.MethodPost, w.url+"/git-upload-pack", request)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	return bodyOf(response)
}

func bodyOf(response *http.Response) (io.Reader, error) {
	if asksForLogin(response) {
		return nil, errNeedsLogin
	}
	if response.StatusCode != http.StatusOK {
		return nil, refusalIn(response)
	}
	return response.Body, nil
}

// daemonRemote is a git URL.
type daemonRemote struct {
	url  string
	conn io.ReadWriter
}

func (d *daemonRemote) greeting(ctx context.Context) (_ io.Reader, err error) {
	d.conn, err = dialDaemon(ctx, d.url)
	return d.conn, err
}

func (d *daemonRemote) ask(_ context.Context, request string) (io.Reader, error) {
	_, err := io.WriteString(d.conn, request)
	return d.conn, err
}
