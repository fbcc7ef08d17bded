package git

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Answer is what an HTTP remote last said to git, without the body.
type Answer struct {
	Status int
	Header http.Header
}

// noRepository has the words in which git and its hosts deny having a repository. Only HTTP has a code for that.
var noRepository = regexp.MustCompile(`(?i)does not appear to be a git repository|repository not (found|exported)|` +
	`repository does not exist|cannot find repository|no such repository|project you were looking for could not be found|denied by fallthru`)

// IsAbsent reports the failure of a command whose remote answered, and said that it has no such repository.
func IsAbsent(err error) bool {
	failure, isGits := errors.AsType[*Error](err)
	if !isGits {
		return false
	}
	status := failure.Answer.Status
	return status == http.StatusNotFound || status == http.StatusGone || noRepository.MatchString(failure.said)
}

// RunRemote is Run for a command that reaches a remote. Git prints neither a status nor a header such as
// Retry-After in a form that a program can rely on, so they are read from its trace, and put in the Error.
// The trace goes through a pipe, and none of it is stored or shown.
func (r Repo) RunRemote(ctx context.Context, args ...string) (string, error) {
	out, _, err := r.RunRedirected(ctx, args...)
	return out, err
}

// RunRedirected is RunRemote that also returns the URL to which the remote has sent git, without a login, or "".
func (r Repo) RunRedirected(ctx context.Context, args ...string) (out, redirect string, err error) {
	trace, tracer, err := os.Pipe()
	if err != nil {
		return "", "", err
	}
	defer trace.Close()
	last := make(chan Answer, 1)
	go func() { last <- lastAnswer(trace) }()

	cmd := r.Command(ctx, args...)
	cmd.ExtraFiles = []*os.File{tracer}
	cmd.Env = append(cmd.Env, "GIT_TRACE_CURL=3", "GIT_TRACE_CURL_NO_DATA=1", "LANGUAGE=en")
	out, err = cmd.text()
	_ = tracer.Close() // Only git has written to it.
	if failure, isGits := errors.AsType[*Error](err); isGits {
		// A credential cache or a shared ssh connection that git has started keeps the pipe open.
		_ = trace.SetReadDeadline(time.Now().Add(exitGrace))
		failure.Answer = <-last
	}
	_, redirect, _ = strings.Cut(cmd.stderr.String(), "warning: redirecting to ")
	redirect, _, _ = strings.Cut(redirect, "\n")
	return out, redirect, err
}

// lastAnswer reads a trace to its end.
func lastAnswer(trace io.Reader) Answer {
	last, lines := Answer{Header: http.Header{}}, bufio.NewReader(trace)
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return last
		}
		_, received, _ := strings.Cut(line, "<= Recv header: ")
		if words := Words(received); len(words) > 1 && strings.HasPrefix(received, "HTTP/") {
			last = Answer{Header: http.Header{}}
			last.Status, _ = strconv.Atoi(words[1]) // It stays 0 if it is no number.
		} else if name, value, isHeader := strings.Cut(received, ":"); isHeader {
			last.Header.Add(name, strings.TrimSpace(value))
		}
	}
}
