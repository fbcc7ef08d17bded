package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// File is a distinct content of a Folder.
type File struct {
	Blob string
	// Repo and Path are the first place where it lies.
	Repo, Path string
	// Text is empty if the file is binary.
	Text []byte
}

// Files lists the distinct contents, in an order that depends only on the repositories.
func (f *Folder) Files() []File {
	files := make([]File, len(f.texts))
	for i, t := range f.texts {
		files[i] = File{Blob: t.blob, Repo: t.places[0].repo, Path: t.places[0].path, Text: t.bytes}
	}
	return files
}

// Page returns the blobs on Zoekt's first page for a query in its own syntax, best first. The limits are those of
// its web page, which rarely stop a search early, so that it ranks as well as it can.
func (z Zoekt) Page(ctx context.Context, url string, folder *Folder, query string) ([]string, error) {
	l := link{server: &Server{URL: url}, http: http.DefaultClient}
	options := map[string]int64{
		"MaxDocDisplayCount": int64(z.Limit), "ShardMaxMatchCount": 100_000, "TotalMaxMatchCount": 1_000_000, "MaxWallTime": int64(time.Minute),
	}
	var answer bytes.Buffer
	if err := l.post(ctx, "/api/search", map[string]any{"Q": query, "Opts": options}, &answer); err != nil {
		return nil, err
	}
	places, err := z.files(false, answer.Bytes())
	blobs := make([]string, len(places))
	for i, at := range places {
		if t := folder.at[at]; t != nil {
			blobs[i] = t.blob
		}
	}
	if len(places) > 0 && slices.Max(blobs) == "" {
		return nil, fmt.Errorf("the folder has no repository %q: give zoekt-git-index the folder as -repo_cache", places[0].repo)
	}
	return blobs, err
}

// Tree returns the files of one repository, in no order.
func (f *Folder) Tree(repo string) (files []File) {
	for at, t := range f.at {
		if at.repo == repo {
			files = append(files, File{Blob: t.blob, Repo: repo, Path: at.path, Text: t.bytes})
		}
	}
	return files
}
