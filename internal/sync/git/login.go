package git

import (
	"context"
	"encoding/base64"
	"errors"
	"os/exec"
	"regexp"
	"strings"
)

// LoginFor returns the login that git's credential helpers have for an HTTP remote, as the header Authorization, or "".
func (r Repo) LoginFor(ctx context.Context, remote string) string {
	filled, err := r.RunWithInput(ctx, "url="+remote+"\n", "credential", "fill")
	if err != nil {
		return ""
	}
	fields := map[string]string{}
	for line := range strings.SplitSeq(filled, "\n") {
		name, value, _ := strings.Cut(line, "=")
		fields[name] = value
	}
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(fields["username"]+":"+fields["password"]))
}

var (
	sentLogin   = regexp.MustCompile(`(?im)^=> Send header: authorization: *(.*)$`)
	gotRedirect = regexp.MustCompile(`(?m)^<= Recv header: HTTP/\S+ 3`)
)

// LoginSentTo has git call an HTTP remote, and returns the last header Authorization in its trace, or "".
// So it finds a login from .netrc or http.extraHeader too. None of the trace is stored or shown.
func (r Repo) LoginSentTo(ctx context.Context, remote string) string {
	cmd := r.Command(ctx, "ls-remote", "--heads", "--", remote)
	cmd.Env = append(cmd.Env, "GIT_TRACE_CURL=2", "GIT_TRACE_CURL_NO_DATA=1", "GIT_TRACE_REDACT=0", "GIT_TRACE_BARE=1")
	// A credential cache that git has started may keep stderr open.
	if err := cmd.Run(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return ""
	}
	trace := cmd.stderr.String()
	sent := sentLogin.FindAllStringSubmatch(trace, -1)
	// After a redirect, it may be another host's. Git doesn't warn of one that leads back.
	if len(sent) == 0 || gotRedirect.MatchString(trace) {
		return ""
	}
	return sent[len(sent)-1][1]
}
