package forge

import (
	"bufio"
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

// OpenRefs returns the names of the refs that a git URL lists to someone with no login, among those with one of the prefixes.
// A host may give rights by branch, so TryAccess alone doesn't tell what is open.
func OpenRefs(ctx context.Context, gitURL string, prefixes []string) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var remote uploadPack = &webRemote{url: gitURL}
	if isDaemon(gitURL) {
		remote = &daemonRemote{url: gitURL}
	}
	names, err := listRefs(ctx, remote, prefixes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", undecided, err)
	}
	return names, nil
}

// uploadPack is a conversation with a git server. Its answers can be read until the context ends, which closes them.
type uploadPack interface {
	greeting(ctx context.Context) (io.Reader, error)
	ask(ctx context.Context, request string) (io.Reader, error)
}

// listRefs speaks both of git's protocols. The first lists the refs in its greeting, and the second waits to be asked.
func listRefs(ctx context.Context, remote uploadPack, prefixes []string) (map[string]bool, error) {
	names, waits := map[string]bool{}, false
	command := packet("command=ls-refs\n")
	note := func(line string) {
		if strings.HasPrefix(line, "object-format=") {
			command += packet(line + "\n") // A SHA-256 repository refuses a client that doesn't agree.
		}
		waits = waits || line == "version 2"
		ref, _, _ := strings.Cut(line, "\x00") // Capabilities follow the first.
		_, name, _ := strings.Cut(ref, " ")
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			names[name] = true
		}
	}
	greeting, err := remote.greeting(ctx)
	if err != nil {
		return nil, err
	}
	err = readPackets(greeting, note)
	if err != nil || !waits {
		return names, err
	}
	request := command + delimiter
	for _, prefix := range prefixes {
		request += packet("ref-prefix " + prefix + "\n")
	}
	listing, err := remote.ask(ctx, request+flush)
	if err != nil {
		return nil, err
	}
	return names, readPackets(listing, note)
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
		case strings.HasPrefix(line, "ERR "):
			return fmt.Errorf("the remote says %.200q", line)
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
	return strings.TrimSuffix(string(text), "\n"), false, err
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
