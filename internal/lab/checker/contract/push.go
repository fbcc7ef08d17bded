package contract

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"
)

// Push is a commit's files, or its changes to Base.
type Push struct {
	Repo   string  `json:"repo"`
	Branch string  `json:"branch,omitempty"`
	Commit string  `json:"commit"`
	Base   *string `json:"base,omitempty"`
	Full   bool    `json:"full"`
	// FastForward vouches that Base is an ancestor of Commit.
	FastForward bool `json:"fast_forward,omitempty"`
	// Key lets a token that can only push repeat this push, and no other holder of that token.
	Key string `json:"key,omitempty"`
	// Date is that of each file which has none.
	Date time.Time `json:"date,omitzero"`
	// Settings are for a push that creates its repository.
	Settings *Settings `json:"settings,omitempty"`
	Files    []File    `json:"-"`
	Wait     bool      `json:"-"`
}

// File is a line of a push. Path and Content may hold any bytes. Content is sent unless one of
// the later fields is set.
type File struct {
	Path      string
	Content   string
	Blob      string
	Symlink   bool
	Delete    bool
	Oversized bool
	// OnlyDate makes it a line with nothing but its Date, which any other may have too.
	OnlyDate bool
	Date     time.Time
}

// Ack acknowledges a push.
type Ack struct {
	Repo       string `json:"repo"`
	Commit     string `json:"commit"`
	Searchable bool   `json:"searchable"`
}

// BlobID returns the id that git gives to a file with this content.
func BlobID(content string) string {
	return fmt.Sprintf("%x", sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(content), content)))
}

// Body returns the push as JSON Lines.
func (p Push) Body() []byte {
	var body bytes.Buffer
	lines := json.NewEncoder(&body)
	// Strings, numbers and booleans always encode, and a Buffer never fails.
	_ = lines.Encode(struct {
		Push
		Count int `json:"files"`
	}{p, len(p.Files)})
	for _, file := range p.Files {
		_ = lines.Encode(file)
	}
	return body.Bytes()
}

type fileLine struct {
	Path          string    `json:"path,omitempty"`
	PathBase64    []byte    `json:"path_base64,omitempty"`
	Content       *string   `json:"content,omitempty"`
	ContentBase64 []byte    `json:"content_base64,omitempty"`
	Blob          string    `json:"blob,omitempty"`
	Symlink       bool      `json:"symlink,omitempty"`
	Delete        bool      `json:"delete,omitempty"`
	Oversized     bool      `json:"oversized,omitempty"`
	Date          time.Time `json:"date,omitzero"`
}

// MarshalJSON returns the file's line in a push.
func (f File) MarshalJSON() ([]byte, error) {
	line := fileLine{Path: f.Path, Blob: f.Blob, Symlink: f.Symlink, Delete: f.Delete, Oversized: f.Oversized, Date: f.Date}
	if !utf8.ValidString(f.Path) {
		line.Path, line.PathBase64 = "", []byte(f.Path)
	}
	switch {
	case f.Blob != "" || f.Symlink || f.Delete || f.Oversized || f.OnlyDate:
	case utf8.ValidString(f.Content):
		line.Content = &f.Content
	default:
		line.ContentBase64 = []byte(f.Content)
	}
	return json.Marshal(line)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (f *File) UnmarshalJSON(data []byte) error {
	var line fileLine
	err := json.Unmarshal(data, &line)
	*f = File{Path: line.Path + string(line.PathBase64), Content: string(line.ContentBase64),
		Blob: line.Blob, Symlink: line.Symlink, Delete: line.Delete, Oversized: line.Oversized, Date: line.Date}
	f.OnlyDate = line.Content == nil && *f == File{Path: f.Path, Date: f.Date}
	if line.Content != nil {
		f.Content += *line.Content
	}
	return err
}

// Push sends a push once.
func (c *Client) Push(ctx context.Context, push Push) (*Ack, error) {
	return c.postPush(ctx, push.Body(), push.Wait)
}

// MissingBlobs returns those of the ids that a push would have to upload.
func (c *Client) MissingBlobs(ctx context.Context, ids ...string) ([]string, error) {
	type list struct {
		Blobs []string `json:"blobs"`
	}
	missing, err := decode[list](c.JSON(ctx, http.MethodPost, "/api/v1/blobs/missing", list{ids}))
	if err != nil {
		return nil, err
	}
	return missing.Blobs, nil
}
