# GitHub's API, as a client of Spur's

Of the search clients that companies already have, `gh` is the most widespread, sends a token, and has nearly Spur's syntax. Zoekt's clients send no token, so they would see only public code. A trial proxy of 26 lines served four of seven queries from the real `gh`; the rest needed repeated `repo:` to mean either, `in:path`, and a regex with a space.

The route calls `/api/v1` inside the gateway with its caller's token, as the MCP server does. So it has no rule of access of its own, and its work is admitted, charged and audited as a search's is.

## Pages

GitHub's pages count paths and have numbers. Spur's count distinct files and have cursors, and one file may be at thousands of paths.

| Way | Cost of page N | Same snapshot |
|---|---|---|
| Search from the start, and skip | N pages | Only if the link has it |
| Keep each walk's cursor in the gateway | One page | Only through the same gateway |
| **The `next` link has the cursor of Spur's page in which GitHub's ends, and the number of items before that** | One of Spur's pages, or two | Yes |

`gh search code` reads only the number from a link, so for it the first way remains, up to its own limit of 1,000 results.

## What reading `gh` changed

- It quotes an argument that has a space, but from its first colon on if it has one. So `/key: \d+/` arrives as `/key:" \\d+/"`, and `error: not found` as `error:" not found"`. Both would have found nothing, in silence.
- GitHub documents `indices` as characters, and `gh` reads them as bytes. In a pipe it prints only the lines in which a match begins, so after an `é` a count of characters could lose the line. Spur sends bytes.
- In a pipe it prints nothing for a file without `text_matches`, so a match on the path gets one.
