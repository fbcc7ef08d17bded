package client_test

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

// canned stands in for a Spur server, so that the examples run anywhere.
func canned(answer string) *httptest.Server {
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, answer)
	}))
}

func ExampleClient_Search() {
	server := canned(`{"results": [{"locations": [{"repo": "acme/api", "path": "main.go"}],
		"lines": [{"number": 12, "text": "return parseError(s)"}]}], "partial": true, "partial_reasons": ["limit"]}`)
	defer server.Close()

	spur, err := client.New(client.Config{Server: server.URL, Token: "a token"})
	if err != nil {
		log.Panic(err)
	}
	page, err := spur.Search(context.Background(), api.SearchRequest{Query: `/\w+Error\(/ lang:go`, Limit: 1})
	if err != nil {
		log.Panic(err)
	}
	for _, result := range page.Results {
		for _, line := range result.Lines {
			fmt.Println(result.Locations[0].Path, line.Number, line.Text)
		}
	}
	fmt.Println("left out:", page.PartialReasons)
	// Output:
	// main.go 12 return parseError(s)
	// left out: [limit]
}

func ExampleClient_Export() {
	server := canned(`{"repo": "acme/api", "path": "pom.xml"}
		{"done": true, "files": 1}`)
	defer server.Close()

	spur, err := client.New(client.Config{Server: server.URL})
	if err != nil {
		log.Panic(err)
	}
	done, err := spur.Export(context.Background(), "log4j path:pom.xml", func(file *api.ExportFile) error {
		fmt.Println(file.Repo, file.Path)
		return nil
	})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("complete:", !done.Partial)
	// Output:
	// acme/api pom.xml
	// complete: true
}

func ExampleClient_Push() {
	server := canned(`{"repo": "acme/api", "commit": "v2", "searchable": true}`)
	defer server.Close()

	spur, err := client.New(client.Config{Server: server.URL, Token: "the admin token"})
	if err != nil {
		log.Panic(err)
	}
	answer, err := spur.Push(context.Background(), client.Push{
		Header: api.PushHeader{Repo: "acme/api", Base: new("v1"), Commit: "v2", Files: 2},
		Lines: func(yield func(api.PushLine, error) bool) {
			if yield(api.PushLine{Path: "main.go", Content: new("package main\n")}, nil) {
				yield(api.PushLine{Path: "old.go", Delete: true}, nil)
			}
		},
		Wait: true,
	})
	switch {
	case api.HasCode(err, api.CodeBaseMismatch):
		fmt.Println("the server is not at v1; send the whole tree")
	case err != nil:
		log.Panic(err)
	default:
		fmt.Println(answer.Commit, "searchable:", answer.Searchable)
	}
	// Output: v2 searchable: true
}
