package git

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
)

// CheckRefs finds the damage that git passes over as if those branches had never been there. It is for a repository whose HEAD names no branch.
func (r Repo) CheckRefs(ctx context.Context) error {
	common, err := r.CommonDir(ctx)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkPacked(filepath.Join(common, "packed-refs")), r.checkUnborn(ctx, common)); err != nil {
		return &Error{verb: "refs", said: err.Error()}
	}
	return checkLoose(common, "heads")
}

// CheckBranchesAndTags is CheckRefs for a listing of both, whatever HEAD names.
func (r Repo) CheckBranchesAndTags(ctx context.Context) error {
	common, err := r.CommonDir(ctx)
	if err != nil {
		return err
	}
	if err := checkPacked(filepath.Join(common, "packed-refs")); err != nil {
		return &Error{verb: "refs", said: err.Error()}
	}
	return checkLoose(common, "heads", "tags")
}

// checkLoose lists every folder under refs, and reads the files under those that are named.
func checkLoose(common string, folders ...string) error {
	refs := filepath.Join(common, "refs") + string(filepath.Separator)
	return filepath.WalkDir(refs, func(path string, entry fs.DirEntry, err error) error {
		folder, name, _ := strings.Cut(strings.TrimPrefix(path, refs), string(filepath.Separator))
		// Git reads no file whose name can't be a ref's: a lock, a .DS_Store, or the stub that a reftable leaves as refs/heads.
		isRef := slices.Contains(folders, folder) && api.CheckRef(api.BranchPrefix+name) == nil
		if err == nil && !entry.IsDir() && isRef {
			err = checkRef(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return &Error{verb: "refs", said: err.Error()}
		}
		return nil
	})
}

// checkRef reads a ref's own file, which git always replaces whole.
func checkRef(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	target := strings.Trim(string(content), " \t\r\n")
	if strings.HasPrefix(target, "ref:") || (IsID(target) && strings.Trim(target, "0") != "") {
		return nil
	}
	return fmt.Errorf("%s names no commit, so that ref has been lost; restore it, or remove it", path)
}

// checkPacked reads the file that holds most branches. Git searches it by halves, and trusts its order.
func checkPacked(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// Git always begins this file with a header. A crash or a full disk leaves it empty.
	if len(content) == 0 {
		return fmt.Errorf("%s is empty, so branches have been lost; restore it, or remove it if there were none", path)
	}
	isSorted, last := false, ""
	for line := range strings.Lines(string(content)) {
		switch id, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); {
		case id == "#":
			isSorted = strings.Contains(name, " sorted")
		case strings.HasPrefix(id, "^"): // It is what the tag above points to.
		case !IsID(id), !strings.HasPrefix(name, "refs/"), strings.Contains(name, " "), isSorted && name <= last:
			return fmt.Errorf("%s is damaged at %.100q, so branches may have been lost; restore it", path, line)
		default:
			last = name
		}
	}
	return nil
}

// checkUnborn looks for a log of the branch that HEAD names. Git removes that with the branch. A bare repository keeps none, unless it is told to.
func (r Repo) checkUnborn(ctx context.Context, common string) error {
	head, err := r.Run(ctx, "symbolic-ref", "HEAD")
	if err != nil {
		return err
	}
	log := filepath.Join(common, "logs", head)
	if info, err := os.Stat(log); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return fmt.Errorf("%s has been lost; restore it from the last line of %s, or remove that file", head, log)
	}
	return nil
}
