package git

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Listed is what a remote has.
type Listed struct {
	// Refs has the commit of each ref, by its whole name.
	Refs map[string]string
	// Earlier has those of the clone's fetched commits that are in the history of Refs.
	Earlier []string
}

// AskRemote lists a remote. fetched has the clone's last commits of its branches. A relative URL starts at dir.
//
// It works in a scratch repository. So the clone stays as it is, and no program that the clone's settings name is run.
func (r Repo) AskRemote(ctx context.Context, dir, url string, fetched map[string]string) (Listed, error) {
	temporary, err := os.MkdirTemp("", "spur-ask-")
	if err != nil {
		return Listed{}, err
	}
	defer os.RemoveAll(temporary)
	scratch := Repo{Dir: temporary, Protocols: "http:https:ssh:git:file", Config: []string{"gc.auto=0", "maintenance.auto=false"}}
	if err := scratch.borrowFrom(ctx, r); err != nil {
		return Listed{}, err
	}
	ask := func(args ...string) (string, error) {
		cmd := scratch.Command(ctx, args...)
		cmd.Dir = dir
		return cmd.text()
	}
	listed, err := ask("ls-remote", "--", url)
	if err == nil && listed == "" && strings.HasPrefix(url, "http") {
		err = scratch.ConfirmEmpty(ctx, url)
	}
	if err != nil {
		return Listed{}, err
	}
	refs := ParseRefs(strings.ReplaceAll(listed, "^{}", "")) // A tag's commit follows the tag.
	// Those under refs/remotes are its own remotes'.
	maps.DeleteFunc(refs, func(name, _ string) bool { return strings.HasPrefix(name, "refs/remotes/") })
	var moved []string
	for name, commit := range fetched {
		if refs[name] != "" && refs[name] != commit {
			moved = append(moved, name)
		}
	}
	if len(moved) == 0 {
		return Listed{Refs: refs}, nil
	}
	_, _ = ask(append([]string{"fetch", "--quiet", "--no-tags", "--", url}, moved...)...) // What doesn't come proves nothing.
	commits := slices.Collect(maps.Values(fetched))
	unlisted, err := scratch.AllBeyond(context.WithoutCancel(ctx), commits, slices.Collect(maps.Values(refs)))
	if err != nil {
		return Listed{}, err
	}
	return Listed{Refs: refs, Earlier: slices.DeleteFunc(commits, func(commit string) bool { return slices.Contains(unlisted, commit) })}, nil
}

// borrowFrom makes an empty repository that can read a clone's objects.
func (r Repo) borrowFrom(ctx context.Context, clone Repo) error {
	format, formatErr := clone.Run(ctx, "rev-parse", "--show-object-format")
	objects, objectsErr := clone.Run(ctx, "rev-parse", "--git-path", "objects")
	_, err := r.Run(ctx, "init", "--quiet", "--bare", "--template=", "--object-format="+format)
	if err := errors.Join(formatErr, objectsErr, err); err != nil {
		return err
	}
	if shallow, err := clone.readFile(ctx, "shallow"); err == nil {
		if err := os.WriteFile(filepath.Join(r.Dir, "shallow"), []byte(shallow), 0o600); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(r.Dir, "objects/info/alternates"), []byte(objects+"\n"), 0o600)
}

// ConfirmEmpty checks that it is a git server that lists no branch. Git reads
// a proxy's bare "200 OK" as an empty repository too, but traces no packets for it.
func (r Repo) ConfirmEmpty(ctx context.Context, url string) error {
	trace := filepath.Join(r.Dir, "packets")
	defer os.Remove(trace)
	if err := os.WriteFile(trace, nil, 0o600); err != nil {
		return err
	}
	r.Env = append(r.Env, "GIT_TRACE_PACKET="+trace)
	listing, err := r.RunRemote(ctx, "ls-remote", "--heads", "--", url)
	if err != nil {
		return err
	}
	if packets, err := os.Stat(trace); err != nil || packets.Size() == 0 || listing != "" {
		return errors.New("the remote lists no branch, but doesn't answer as a git server with an empty repository does")
	}
	return nil
}
