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

// AskRemote returns commits that a remote has in the history of its refs. They are the tips that it lists, and those of
// fetched, the clone's last commits of its branches, that it has since built on. A relative URL starts at dir.
//
// It works in a scratch repository. So the clone stays as it is, and no program that the clone's settings name is run.
func (r Repo) AskRemote(ctx context.Context, dir, url string, fetched map[string]string) ([]string, error) {
	temporary, err := os.MkdirTemp("", "spur-ask-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temporary)
	scratch := Repo{Dir: temporary, Protocols: "http:https:ssh:git:file", Config: []string{"gc.auto=0", "maintenance.auto=false"}}
	if err := scratch.borrowFrom(ctx, r); err != nil {
		return nil, err
	}
	ask := func(args ...string) (string, error) {
		cmd := scratch.Command(ctx, args...)
		cmd.Dir = dir
		return cmd.text()
	}
	listed, err := ask("ls-remote", "--", url)
	if err != nil {
		return nil, err
	}
	var tips, moved []string
	for name, tip := range ParseRefs(listed) {
		if strings.HasPrefix(name, "refs/remotes/") {
			continue // Those are its own remotes'.
		}
		tips = append(tips, tip)
		if fetched[name] != "" && fetched[name] != tip {
			moved = append(moved, name)
		}
	}
	if len(moved) == 0 {
		return tips, nil
	}
	_, _ = ask(append([]string{"fetch", "--quiet", "--no-tags", "--", url}, moved...)...) // What doesn't come proves nothing.
	commits := slices.Collect(maps.Values(fetched))
	unlisted, err := scratch.AllBeyond(context.WithoutCancel(ctx), commits, tips)
	if err != nil {
		return nil, err
	}
	return append(tips, slices.DeleteFunc(commits, func(commit string) bool { return slices.Contains(unlisted, commit) })...), nil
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
