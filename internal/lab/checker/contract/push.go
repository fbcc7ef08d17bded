package contract

import (
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"net/http"
	"unicode/utf8"
)

// Push is a commit's files, or its changes to Base.
type Push struct {
	Repo   string  `json:"repo"`
	Commit string  `json:"commit"`
	Base   *string `json:"base,omitempty"`
	Full   bool    `json:"full"`
	Files  []File  `json:"-"`
	Wait   bool    `json:"-"`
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
		_ = lines.Encode(file.line())
	}
	return body.Bytes()
}

func (f File) line() map[string]any {
	line := map[string]any{}
	setBytes := func(field, value string) {
		if utf8.ValidString(value) {
			line[field] = value
		} else {
			line[field+"_base64"] = []byte(value)
		}
	}
	setBytes("path", f.Path)
	switch {
	case f.Blob != "":
		line["blob"] = f.Blob
	case f.Symlink:
		line["symlink"] = true
	case f.Delete:
		line["delete"] = true
	case f.Oversized:
		line["oversized"] = true
	default:
		setBytes("content", f.Content)
	}
	return line
}

// Push sends a push once.
func (c *Client) Push(ctx context.Context, push Push) (*Ack, error) {
	path := "/api/v1/push"
	if push.Wait {
		path += "?wait=true"
	}
	return decode[Ack](c.Do(ctx, http.MethodPost, path, bytes.NewReader(push.Body()), nil))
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
