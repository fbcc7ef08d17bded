openapi: 3.1.0
info:
  title: Spur
  version: "1"
  description: >
    Regex code search for a code host. docs/api.md gives the guarantees, and docs/limits.md the limits.
    A request with an unknown field is refused. Answers may gain fields.
  license: {name: Apache-2.0}
security: [{}, {token: []}, {session: [], sessionID: []}]

paths:
  /api/v1/search:
    get:
      operationId: searchByURL
      summary: One page of results
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/snapshot"
        - {name: limit, in: query, schema: {$ref: "#/components/schemas/Limit"}}
        - {name: max_lines, in: query, schema: {$ref: "#/components/schemas/MaxLines"}}
        - {name: max_locations, in: query, schema: {$ref: "#/components/schemas/MaxLocations"}}
        - {name: context, in: query, schema: {$ref: "#/components/schemas/Context"}}
        - {name: timeout_ms, in: query, schema: {$ref: "#/components/schemas/Timeout"}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: search
      summary: One page of results
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SearchRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/export:
    get:
      operationId: downloadExport
      summary: Every match at one snapshot, as a download
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/snapshot"
        - {name: cursor, in: query, schema: {type: string}}
        - {name: timeout_ms, in: query, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: export
      summary: Every match at one snapshot
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExportRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Export"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/count:
    get:
      operationId: countByURL
      summary: How many locations match
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/snapshot"
        - {name: by, in: query, schema: {$ref: "#/components/schemas/By"}}
        - {name: limit, in: query, schema: {$ref: "#/components/schemas/GroupLimit"}}
        - {name: timeout_ms, in: query, schema: {$ref: "#/components/schemas/Timeout"}}
      responses:
        "200": {$ref: "#/components/responses/Count"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: count
      summary: How many locations match
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CountRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Count"}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/file:
    get:
      operationId: getFile
      summary: A file's text at the indexed commit
      description: A binary file gets 400, and one over 100 MiB gets 413, both with Spur-Commit and Spur-Web-Url.
      parameters:
        - $ref: "#/components/parameters/repo"
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/path_base64"
        - $ref: "#/components/parameters/snapshot"
        - {name: or_latest, in: query, description: "If the snapshot has expired, send the file as it is now.", schema: {type: boolean}}
        - {name: blob, in: query, description: Send the file only if it has this content. Otherwise 410., schema: {$ref: "#/components/schemas/BlobID"}}
        - {name: start_line, in: query, description: The first line to send., schema: {type: integer, minimum: 1}}
        - {name: end_line, in: query, description: The last line to send., schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: The decoded text.
          headers:
            Spur-Commit: {required: true, description: Percent-encoded., schema: {type: string}}
            Spur-Blob: {required: true, schema: {$ref: "#/components/schemas/BlobID"}}
            Spur-Snapshot: {required: true, schema: {type: string}}
            Spur-Web-Url: {schema: {$ref: "#/components/schemas/WebURL"}}
            Spur-Lossy: {description: Invalid bytes read as U+FFFD., schema: {type: boolean}}
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/tree:
    get:
      operationId: getFolder
      summary: A folder's entries at the indexed commit
      parameters:
        - $ref: "#/components/parameters/repo"
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/path_base64"
        - $ref: "#/components/parameters/snapshot"
      responses:
        "200":
          description: The entries, in path order.
          headers:
            Spur-Snapshot: {required: true, schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Tree"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/outline:
    get:
      operationId: getOutline
      summary: What a file defines
      description: A file of over 8 MiB or 50,000 definitions gets 413.
      parameters:
        - $ref: "#/components/parameters/repo"
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/path_base64"
        - $ref: "#/components/parameters/snapshot"
        - {name: or_latest, in: query, description: As for a file., schema: {type: boolean}}
        - {name: blob, in: query, description: As for a file., schema: {$ref: "#/components/schemas/BlobID"}}
      responses:
        "200":
          description: The definitions, in the file's order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Outline"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/definitions:
    get:
      operationId: getDefinitions
      summary: Where the name at a place in a file is defined
      description: A file of over 8 MiB gets 413.
      parameters:
        - $ref: "#/components/parameters/repo"
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/path_base64"
        - $ref: "#/components/parameters/snapshot"
        - {name: or_latest, in: query, description: As for a file., schema: {type: boolean}}
        - {name: blob, in: query, description: As for a file., schema: {$ref: "#/components/schemas/BlobID"}}
        - {name: line, in: query, description: Needed unless name is given., schema: {type: integer, minimum: 1}}
        - {name: offset, in: query, description: A byte of that line., schema: {type: integer, minimum: 0}}
        - {name: name, in: query, description: "In place of offset: the first such name, as Main or cli.Main, in that line or else in the file.", schema: {type: string}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 5000}}
      responses:
        "200":
          description: The definitions, the likeliest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/DefinitionList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/push:
    post:
      operationId: push
      summary: Send a repository's new commit
      security: [{admin: []}, {push: []}]
      parameters:
        - {name: wait, in: query, description: "Answer once it is searchable, or with `searchable: false` after 60 seconds. That comes at once for changes to a damaged repository, and for a push whose data is lost.", schema: {type: boolean}}
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [identity, gzip, zstd]}}
      requestBody:
        required: true
        description: JSON Lines. A PushHeader, then a PushLine for each file.
        content:
          application/x-ndjson:
            schema:
              type: array
              items: {oneOf: [{$ref: "#/components/schemas/PushHeader"}, {$ref: "#/components/schemas/PushLine"}]}
      responses:
        "200":
          description: The push is durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/PushResponse"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/blobs/missing:
    post:
      operationId: missingBlobs
      summary: Which blobs a push must carry the content of
      security: [{admin: []}, {push: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BlobList"}}}
      responses:
        "200":
          description: The blobs to upload.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlobList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/readable:
    get:
      operationId: listReadable
      summary: A page of the repositories that the caller can read
      parameters:
        - {name: owner, in: query, schema: {type: string}}
        - {name: prefix, in: query, description: "The start of the whole name, in any case", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200":
          description: The page, sorted by name. lag_seconds is 0 here; ask the repository for it.
          content: {application/json: {schema: {$ref: "#/components/schemas/RepoList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/repos:
    get:
      operationId: listRepos
      summary: A page of all repositories, oldest first
      security: [{admin: []}, {session: [], sessionID: []}]
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200":
          description: The page. lag_seconds is 0 here; ask the repository for it.
          content: {application/json: {schema: {$ref: "#/components/schemas/RepoList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/repos/{name}:
    parameters:
      - {name: name, in: path, required: true, description: "An owner and one or more further parts. GET and DELETE also take the long name of a branch or tag. The slashes may be percent-encoded or not.", schema: {type: string}}
    get:
      operationId: getRepo
      summary: A repository's settings and commits
      parameters: [{$ref: "#/components/parameters/snapshot"}]
      responses:
        "200":
          description: The repository.
          headers: {ETag: {description: "For the admin: its version, in quotes.", schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Repo"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putRepo
      summary: Create a repository, or replace all its settings
      security: [{admin: []}, {push: []}]
      parameters: &preconditions
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/If-None-Match"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RepoSettings"}}}
      responses: &changed
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchRepo
      summary: Change some settings, or rename
      security: [{admin: []}, {push: []}]
      parameters: *preconditions
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RepoPatch"}}}
      responses: *changed
    delete:
      operationId: deleteRepo
      summary: Delete a repository, or a branch or tag
      security: [{admin: []}, {push: []}]
      parameters:
        - $ref: "#/components/parameters/If-Match"
        - $ref: "#/components/parameters/If-None-Match"
        - {name: forget, in: query, description: Leave it out of former-names., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/refs:
    get:
      operationId: listRefs
      summary: A repository's indexed branches and tags
      parameters:
        - $ref: "#/components/parameters/repo"
        - $ref: "#/components/parameters/snapshot"
      responses:
        "200":
          description: All of them, branches first, in byte order.
          content: {application/json: {schema: {$ref: "#/components/schemas/RefList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/former-names:
    get:
      operationId: listFormerNames
      summary: The names that repositories with a source have lost, by a rename or a deletion
      security: [{admin: []}, {push: []}]
      parameters:
        - {name: name, in: query, description: Only this name. A token that can only push must give one of its owners'., schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page, which may be short or empty.
          content: {application/json: {schema: {$ref: "#/components/schemas/FormerNameList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/syncs:
    get:
      operationId: listSyncs
      summary: The newest report of each sync, sorted by name
      security: [{admin: []}, {session: [], sessionID: []}]
      parameters: [{name: cursor, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/SyncList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/syncs/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: reportSync
      summary: Say how recently mirrored repositories were compared with their source
      security: [{admin: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SyncReport"}}}
      responses: &syncWritten
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/SyncName"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: retireSync
      summary: Stop expecting reports from a sync. Its repositories stay, and are no longer stale
      security: [{admin: []}]
      responses: *syncWritten

  /api/v1/waits/{name}:
    parameters: [{name: name, in: path, required: true, description: "The repository's owner/name.", schema: {type: string}}]
    put:
      operationId: setWait
      summary: Call a repository stale until its next push, unless a sync reports on it
      security: [{admin: []}, {push: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Wait"}}}
      responses: *syncWritten

  /api/v1/permissions:
    get:
      operationId: getPermissions
      summary: Whether permissions are copied from a code host, and for how long they still count
      security: [{admin: []}, {session: [], sessionID: []}]
      responses: &permissions
        "200":
          description: How the lease stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/Permissions"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: resetPermissions
      summary: End the lease, empty the roster, and end the tokens and sessions of all the host's users
      security: [{admin: []}]
      responses: *permissions

  /api/v1/permissions/shares/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: endShare
      summary: End one share's lease, and empty its teams
      security: [{admin: []}]
      responses: *permissions

  /api/v1/permissions/begin:
    post:
      operationId: beginPass
      summary: Begin a pass of copying permissions, and end any earlier one. Read the host only afterwards
      security: [{admin: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/PassRequest"}}}
      responses: &pass
        "200":
          description: The pass's number.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pass"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/permissions/finish:
    post:
      operationId: finishPass
      summary: Let the host's users read until the pass's beginning plus its TTL
      security: [{admin: []}]
      parameters: [{$ref: "#/components/parameters/Spur-Pass"}]
      responses: *pass

  /api/v1/teams:
    get:
      operationId: listTeams
      summary: The teams' names, 1,000 to a page
      security: [{admin: []}, {session: [], sessionID: []}]
      parameters: [{name: cursor, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/TeamList"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/teams/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getTeam
      summary: A team's members
      parameters: [{name: cursor, in: query, schema: {type: string}}]
      security: [{admin: []}, {session: [], sessionID: []}]
      responses:
        "200":
          description: The team.
          headers: {ETag: {required: true, description: "Its version, in quotes.", schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/TeamState"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putTeam
      summary: Replace a team's members
      security: [{admin: []}]
      parameters: *preconditions
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Team"}}}
      responses: *changed
    patch:
      operationId: patchTeam
      summary: Add and remove members
      security: [{admin: []}]
      parameters: *preconditions
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/TeamPatch"}}}
      responses: *changed

  /api/v1/tokens:
    get:
      operationId: listTokens
      summary: The tokens that haven't expired
      security: [{admin: []}, {session: [], sessionID: []}]
      parameters: [{name: user, in: query, schema: {type: string}}, {name: cursor, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A page of at most 1,000. One with a cursor may be short, or empty.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Make a token that reads as a user, or one that can only push
      security: [{admin: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}
      responses:
        "200":
          description: The token. Spur keeps only its hash.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeTokens
      summary: End one token, or all of a user's
      security: [{admin: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/me/tokens:
    get:
      operationId: listOwnTokens
      summary: The tokens that read as a user who has signed in at the provider
      security: [{session: [], sessionID: []}]
      responses:
        "200":
          description: The tokens.
          content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createOwnToken
      summary: Make a token for that user
      security: [{session: [], sessionID: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OwnTokenRequest"}}}
      responses:
        "200":
          description: The token. Spur keeps only its hash.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeOwnToken
      summary: End one of that user's tokens, or the caller's bearer token
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/watches:
    get:
      operationId: listWatches
      summary: The caller's watches
      responses:
        "200":
          description: The watches, oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/WatchList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addWatch
      summary: Save a query, to hear of the patches that match it from now on
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WatchRequest"}}}
      responses:
        "200":
          description: The watch. A user may have 100.
          content: {application/json: {schema: {$ref: "#/components/schemas/Watch"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/watches/{id}:
    delete:
      operationId: deleteWatch
      summary: End one of the caller's watches, and its feed
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/watches/{id}/events:
    get:
      operationId: watchEvents
      summary: The matching patches that became searchable after a cursor, or after the watch was made
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: cursor, in: query, schema: {type: string}, description: "A page's or an event's. It lasts until a recovery."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: newest, in: query, schema: {type: boolean}, description: "Give the last events after the cursor, and not the first."}
      responses:
        "200":
          description: Events in order of arrival, of about 4 MiB at most. A missing shard gets 503.
          content: {application/json: {schema: {$ref: "#/components/schemas/Events"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/watches/{id}/feed:
    get:
      operationId: watchFeed
      summary: A watch's newest 50 events, without code or the query
      security: []
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}, description: "As in the watch's feed."}
      responses:
        "200":
          description: An Atom feed. One that has ended gets 404.
          content: {application/atom+xml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/consent:
    post:
      operationId: consent
      summary: Answer a program that asks by OAuth to read as a user who has signed in at the provider
      security: [{session: [], sessionID: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ConsentRequest"}}}
      responses:
        "200":
          description: Who asks, and where to send the user. Nothing has changed yet.
          content: {application/json: {schema: {$ref: "#/components/schemas/Consent"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/session:
    get:
      operationId: getSession
      summary: Who the caller is
      responses: &session
        "200":
          description: The caller.
          headers:
            Spur-Session: {description: "On POST: the session's id, which the cookie needs beside it.", schema: {type: string}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: signIn
      summary: Trade a token, a JWT, the code in a sign-in link or a provider's code for a cookie
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignInRequest"}}}
      responses: *session
    delete:
      operationId: signOut
      summary: End the session, and clear its cookie
      security: []
      responses: *session

  /api/v1/session/start:
    post:
      operationId: startSignIn
      summary: Begin a sign-in at the provider
      security: []
      responses:
        "200":
          description: Where to send the user, and what to keep meanwhile.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignInStart"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/status:
    get:
      operationId: status
      summary: The state of the cluster
      security: [{admin: []}, {session: [], sessionID: []}]
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cluster:
    patch:
      operationId: resize
      summary: Split the shards, or change how many replicas each has
      security: [{admin: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Shape"}}}
      responses:
        "200":
          description: Shards are now split, and replicas built or dropped. The status shows the progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/Shape"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cluster/weights:
    post:
      operationId: weigh
      summary: Give quicker machines more of the shards, by how they have lately searched
      security: [{admin: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/WeighRequest"}}}
      responses:
        "200":
          description: Replicas now move towards these weights.
          content: {application/json: {schema: {$ref: "#/components/schemas/Weights"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/cluster/hold:
    put:
      operationId: holdMoves
      summary: Keep replicas where they are while hosts are restarted in batches
      security: [{admin: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/HoldRequest"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/machines/{name}/drain:
    post:
      operationId: drain
      summary: Start or stop moving shards off a machine
      security: [{admin: []}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}
      responses:
        "200":
          description: It holds for every request that begins afterwards.
          content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Turn on a new release's formats, once no process runs the old one
      security: [{admin: []}]
      responses:
        "200":
          description: The cluster has the newest format that its processes know. While some still run the old release, the answer is 400.
          content: {application/json: {schema: {$ref: "#/components/schemas/FinishedUpgrade"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/etcd/move:
    post:
      operationId: moveEtcd
      summary: Move the log to the etcd that the catalogs were given as the next
      security: [{admin: []}]
      responses:
        "200":
          description: The log is there. The answer is 400 unless every running catalog reaches all members of one next etcd, which is empty.
          content: {application/json: {schema: {$ref: "#/components/schemas/MovedEtcd"}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/verify:
    post:
      operationId: verify
      summary: Compare every stored tree with what the shards hold
      security: [{admin: []}]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/VerifyRequest"}}}
      responses:
        "200":
          description: The comparison, which stops after about 1,000 mismatches.
          content: {application/json: {schema: {$ref: "#/components/schemas/VerifyReport"}}}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get: {operationId: healthz, summary: The process is running, security: [], responses: &probe {"200": {$ref: "#/components/responses/Done"}, default: {$ref: "#/components/responses/Error"}}}
  /readyz:
    get:
      operationId: readyz
      summary: Searches and pushes work
      description: Once it is 200, it stays so while the catalog answers and the gateway isn't stopping. An outage that stops only pushes doesn't change it.
      security: []
      responses: *probe

components:
  securitySchemes:
    admin: {type: http, scheme: bearer, description: The admin token.}
    push: {type: http, scheme: bearer, description: "A token that can only push, to its owners. Of a repository's settings it can write only the source."}
    token: {type: http, scheme: bearer, description: "A user's token, a JWT from the code host, or the admin token."}
    session: {type: apiKey, in: cookie, name: spur_session, description: "Set by signIn. It can only read, and only together with sessionID."}
    sessionID: {type: apiKey, in: query, name: session, description: "The Spur-Session header of a sign-in. A read gets 401 unless the cookie is still that one. With the value none, it reads as no one."}

  parameters:
    q: {name: q, in: query, required: true, description: The query., schema: {type: string}}
    repo: {name: repo, in: query, required: true, schema: {type: string}}
    path: {name: path, in: query, schema: {type: string}}
    path_base64: {name: path_base64, in: query, description: "In place of path, for one that isn't UTF-8.", schema: {type: string, format: byte}}
    snapshot: {name: snapshot, in: query, description: That of a search. The default is the newest., schema: {type: string}}
    Spur-Pass: {name: Spur-Pass, in: header, description: "The number of a pass. Any write of settings, teams or tokens may have it, and then gets 412 once a later pass has begun.", schema: {type: string}}
    If-Match: {name: If-Match, in: header, description: "Write only at one of these ETags, or with * only if it exists. Otherwise 412.", schema: {type: string}}
    If-None-Match: {name: If-None-Match, in: header, description: "Write only if it doesn't exist. Otherwise 412.", schema: {type: string, enum: ["*"]}}

  responses:
    Changed:
      description: It holds for every request that begins afterwards.
      headers: {ETag: {required: true, description: "The new version, in quotes.", schema: {type: string}}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
    Done:
      description: The check has passed.
      content: {application/json: {schema: {type: object}}}
    Error:
      description: A refusal. 429 and 503 come with Retry-After.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
    Count:
      description: The number of readable locations that match, exact or estimated.
      content: {application/json: {schema: {$ref: "#/components/schemas/CountResponse"}}}
    Page:
      description: Complete at its snapshot, apart from what partial_reasons names.
      content: {application/json: {schema: {$ref: "#/components/schemas/SearchResponse"}}}
    Export:
      description: JSON Lines. An ExportFile for each location, then an ExportDone. Without that last line the export failed.
      content:
        application/x-ndjson:
          schema:
            type: array
            items:
              oneOf:
                - $ref: "#/components/schemas/ExportFile"
                - $ref: "#/components/schemas/ExportDone"
                - $ref: "#/components/schemas/ErrorResponse"

  schemas:
    BlobID: {type: string, pattern: "^[0-9a-fA-F]{40}$", description: A git SHA-1 blob id.}
    Base64: {type: string, format: byte}
    Strings: {type: array, items: {type: string}}
    Limit: {type: integer, minimum: 1, maximum: 1000, default: 50, description: Distinct file contents.}
    MaxLines: {type: integer, minimum: 1, maximum: 10000, default: 10}
    MaxLocations: {type: integer, minimum: 1, maximum: 10000, default: 5}
    Context: {type: integer, minimum: 0, maximum: 100, default: 0}
    Timeout: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    Reasons:
      type: array
      items: {type: string, enum: [limit, lines, locations, groups, shards_missing, budget, oversized_files, damaged, withheld, access_lost, history]}
    History: {type: string, enum: ["off", readers, public], description: "Who may search the repository's patches. A PUT without it keeps it, and off deletes them."}
    WithHistory: {type: integer, maximum: 10000, description: "In an answer about history: the readable repositories in scope whose history the caller can read."}
    WithoutHistory: {type: integer, maximum: 10000, description: "The other readable repositories in scope, which weren't searched."}
    Withheld: {type: array, maxItems: 100, items: {type: string}, description: "Repositories whose code is withheld from readers, or whose histories are left out until they are pushed."}
    Damaged:
      type: array
      description: Repositories that have lost data, and are left out until a full push. At most 1,000 are named.
      items: {type: string}
    Snapshot: {type: string, description: "That of an earlier answer. The default is the newest. It carries no rights."}
    Suggestion: {type: string, description: A whole query that is likely what was meant.}
    Source: {type: string, description: "Where a repository's files come from. It is opaque to Spur."}
    Origin:
      type: object
      description: A source, with what Spur's own clients know of it. A write gives either this or source.
      required: [place]
      properties:
        place: {$ref: "#/components/schemas/Source"}
        host_id: {type: string, description: "The host's number for the repository, in decimal."}
        host_created: {type: integer, description: The Unix time at which the host made it.}
        sync: {type: string, description: "Identifies the list, folder or URL from which spur sync pushed."}
        runner: {type: string, description: Identifies that sync's machine.}
        former: {type: boolean, description: The place now holds another repository.}
        trusted: {type: boolean, description: "The admin's word that whatever is at the place is this repository. It is refused until an upgrade is finished."}
        remote_closed_ms: {type: integer, description: When a sync found that the remote needs a login.}
        host_closed_ms: {type: integer, description: When a sync heard the host call it private.}
        closed_epoch: {type: integer, description: The cluster's epoch when a sync last vouched for those two.}
        held: {type: string, description: The commit that it had when it was last emptied.}
        branch: {type: string, description: A hash of the indexed branch's name.}
        remote: {type: string, description: "A hash of the remote of the clone that was pushed, or of a plain folder's inode and birth."}
        doubted: {type: string, description: The commit that it had when an earlier release saw a sign of a fork at its place. A sync gives its readers nothing until the admin names it. It is 0 while the last word of its host is another id.}
    Version: {type: string, description: "For If-Match. The ETag is this, in quotes."}
    Readers: {type: array, items: {type: string, pattern: "^(user|team):.+"}}

    ErrorResponse:
      type: object
      required: [error]
      properties: {error: {$ref: "#/components/schemas/Error"}}
    Error:
      type: object
      required: [code, message, hint]
      properties:
        code:
          type: string
          enum: [invalid_query, invalid_request, unauthenticated, forbidden, not_found, base_mismatch, other_source, has_readers,
                 snapshot_expired, changed, too_large, too_broad, too_many_refs, too_many_repos, missing_blobs, rate_limited, unavailable]
        message: {type: string, minLength: 1}
        hint: {type: string, minLength: 1, description: What to do next.}
        begin_again: {type: boolean, description: "With unauthenticated: the provider has mixed this sign-in up with another, so a new one should work."}
        not_indexed: {type: boolean, description: "With unavailable: nothing has failed, but the repository has no commit yet that the caller may see."}
        suggestion: {$ref: "#/components/schemas/Suggestion"}
        blobs: {type: array, items: {$ref: "#/components/schemas/BlobID"}}

    SearchRequest:
      type: object
      required: [query]
      properties:
        query: {type: string}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        limit: {$ref: "#/components/schemas/Limit"}
        max_lines: {$ref: "#/components/schemas/MaxLines"}
        max_locations: {$ref: "#/components/schemas/MaxLocations"}
        context: {$ref: "#/components/schemas/Context"}
        timeout_ms: {$ref: "#/components/schemas/Timeout"}
        cursor: {type: string}
    SearchResponse:
      type: object
      required: [results, partial, partial_reasons, cursor, snapshot, commits, shards, lag, stats]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        partial: {type: boolean}
        partial_reasons: {$ref: "#/components/schemas/Reasons"}
        oversized_files: {type: integer}
        damaged: {$ref: "#/components/schemas/Damaged"}
        damaged_repos: {type: integer, description: "How many are damaged, named or not."}
        withheld: {$ref: "#/components/schemas/Withheld"}
        with_history: {$ref: "#/components/schemas/WithHistory"}
        without_history: {$ref: "#/components/schemas/WithoutHistory"}
        hint: {type: string}
        suggestion: {$ref: "#/components/schemas/Suggestion"}
        suggestion_sure: {type: boolean, description: "The suggestion is worth running without asking. Show its results apart from these."}
        suggestion_fallback: {type: string, description: "A looser query, to run in place of a sure suggestion that finds nothing, or no source."}
        lacks_source: {type: boolean, description: "The page has results, and all of them are tests or documents."}
        cursor: {type: string, description: Empty on the last page.}
        snapshot: {type: string}
        commits: {type: object, additionalProperties: {type: string}}
        web_urls: {type: object, additionalProperties: {$ref: "#/components/schemas/WebURL"}}
        shards: {$ref: "#/components/schemas/Shards"}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}
        stats: {$ref: "#/components/schemas/Stats"}
    Result:
      type: object
      required: [language, locations, lines]
      properties:
        blob: {$ref: "#/components/schemas/BlobID"}
        language: {type: string}
        locations: {type: array, items: {$ref: "#/components/schemas/Location"}}
        lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
        lossy: {type: boolean}
        more_lines: {type: boolean}
        more_locations: {type: boolean}
    Location:
      type: object
      required: [repo, commit, path]
      properties:
        repo: {type: string}
        ref: {type: string, description: "Absent on a default branch. Otherwise repo is a long name, which ends with this."}
        commit: {type: string}
        path: {type: string}
        path_base64: {$ref: "#/components/schemas/Base64"}
        date: {type: string, format: date-time, description: "When the content last changed, in UTC, if that is known."}
        mainline: {type: boolean, description: "Only for a patch, whose commit made the change. It is false for a side commit."}
    Line:
      type: object
      required: [text, offset, ranges]
      properties:
        number: {type: integer, minimum: 1, description: Absent with rev:at.time.}
        sign: {type: string, enum: ["+", "-"], description: "Only in a patch. number is in the new file for +, and in the old for -."}
        text: {type: string}
        offset: {type: integer, description: Where text starts in a line that was cut to a window.}
        truncated: {type: boolean, description: The line goes on after text.}
        ranges:
          type: array
          description: The start and end, in bytes of text, of each match.
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
        before: {$ref: "#/components/schemas/Strings"}
        after: {$ref: "#/components/schemas/Strings"}
        definition: {type: boolean, description: The line defines a name in the query.}
    Shards:
      type: object
      required: [total, missing]
      properties: {total: {type: integer}, missing: {type: integer}}
    Lag: &lag
      type: object
      required: [repos, max_seconds, behind]
      properties:
        repos: {type: integer}
        max_seconds: {type: number}
        behind: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Behind"}}
        newer: {type: integer, description: How many of them have that push in a newer snapshot.}
    Stale:
      <<: *lag
      description: The readable repositories in scope whose mirrors are overdue or that `spur up` has stopped following, with the seconds since each was last checked. It is absent if there are none.
    Behind:
      type: object
      required: [repo, seconds]
      properties: {repo: {type: string}, seconds: {type: number}, newer: {type: boolean}}
    Stats:
      type: object
      required: [took_ms]
      properties:
        took_ms: {type: number}
        work: {$ref: "#/components/schemas/Work"}
    Work:
      type: object
      description: What a search did. Only the admin gets it. Costs are in milliseconds of one core.
      properties:
        charged_ms: {type: number, description: What counted toward the caller's share.}
        total_ms: {type: number, description: With the work on files that the caller can't read.}
        shards_asked: {type: integer}
        candidates: {type: integer, format: int64}
        verified_bytes: {type: integer, format: int64}
        slowest_process: {type: string, description: The shard process that took longest over a round.}
        slowest_ms: {type: number, description: The time that it spent on the request.}
        slowest_outside_ms: {type: number, description: The time that the request spent on the network and in queues.}
        stages: {$ref: "#/components/schemas/Stages"}
    Stages:
      type: object
      description: What a search waited for, in milliseconds.
      properties:
        queue_ms: {type: number, description: Its turn in the gateway.}
        begin_ms: {type: number, description: Its snapshot and rights.}
        sample_ms: {type: number, description: A sample of the shards.}
        hits_ms: {type: number, description: All the shards.}
        lines_ms: {type: number, description: The lines of the hits.}
        names_ms: {type: number, description: The names and commits of their repositories.}

    ExportRequest:
      type: object
      required: [query]
      properties:
        query: {type: string}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        cursor: {type: string, description: From the closing line of an export that ended at its deadline.}
        timeout_ms: {type: integer, minimum: 0, maximum: 300000, default: 300000}
    ExportFile:
      type: object
      required: [repo, commit, path, lines]
      properties:
        repo: {type: string}
        ref: {type: string, description: "Absent on a default branch. Otherwise repo is a long name, which ends with this."}
        commit: {type: string}
        path: {type: string}
        path_base64: {$ref: "#/components/schemas/Base64"}
        date: {type: string, format: date-time, description: "As in a Location."}
        mainline: {type: boolean, description: "As in a Location."}
        blob: {$ref: "#/components/schemas/BlobID"}
        lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
        lossy: {type: boolean}
        more_lines: {type: boolean, description: "The lines stop early, because the file's shard went missing or the export failed."}
        web_url: {$ref: "#/components/schemas/WebURL"}
    ExportDone:
      type: object
      required: [done, files, partial, partial_reasons, snapshot, shards, lag]
      properties:
        done: {type: boolean, enum: [true]}
        refs: {type: array, items: {type: string}, description: "The refs that ref: terms selected, with or without a match. Absent while shards are missing or a cursor follows."}
        more_refs: {type: boolean, description: "Too many default branches were selected for refs to name them all."}
        files: {type: integer}
        partial: {type: boolean}
        partial_reasons: {$ref: "#/components/schemas/Reasons"}
        oversized_files: {type: integer}
        damaged: {$ref: "#/components/schemas/Damaged"}
        damaged_repos: {type: integer, description: "How many are damaged, named or not."}
        withheld: {$ref: "#/components/schemas/Withheld"}
        with_history: {$ref: "#/components/schemas/WithHistory"}
        without_history: {$ref: "#/components/schemas/WithoutHistory"}
        hint: {type: string}
        suggestion: {$ref: "#/components/schemas/Suggestion"}
        snapshot: {type: string}
        shards: {$ref: "#/components/schemas/Shards"}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}
        cursor: {type: string, description: Resumes an export that ended at its deadline.}

    WatchRequest:
      type: object
      required: [query]
      properties:
        query: {type: string, description: "type:diff is implied."}
    Watch:
      type: object
      required: [id, query, created, feed]
      properties:
        id: {type: string}
        query: {type: string}
        created: {type: string, format: date-time}
        feed: {type: string, description: "A secret URL, or empty if the feed has ended or could outlast the caller's token."}
        hint: {type: string, description: "Only as it is made: why it may never have an event."}
        suggestion: {type: string}
        feed_expires: {type: string, format: date-time, description: When the feed ends at the latest.}
    WatchList:
      type: object
      required: [watches]
      properties:
        watches: {type: array, items: {$ref: "#/components/schemas/Watch"}}
    Event:
      type: object
      description: An ExportFile with an id and a cursor.
      required: [id, cursor, repo, commit, path, lines]
      properties:
        id: {type: string, description: "The same whenever this history's patch is given."}
        cursor: {type: string, description: Goes on after this event.}
        repo: {type: string}
        ref: {type: string, description: Always absent.}
        commit: {type: string}
        path: {type: string}
        path_base64: {$ref: "#/components/schemas/Base64"}
        date: {type: string, format: date-time, description: "As in a Location."}
        mainline: {type: boolean, description: "As in a Location."}
        blob: {$ref: "#/components/schemas/BlobID"}
        lines: {type: array, items: {$ref: "#/components/schemas/Line"}}
        lossy: {type: boolean}
        more_lines: {type: boolean, description: "The lines stop early, because they are more than a page holds."}
        web_url: {$ref: "#/components/schemas/WebURL"}
    Events:
      type: object
      required: [events, cursor, more, partial_reasons, withheld, lag]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string, description: "Goes on after this page. It keeps the places of 100 withheld or damaged histories, and passes those that are unreadable."}
        more: {type: boolean, description: Later events have arrived already.}
        earlier: {type: boolean, description: "newest has passed over some events."}
        partial_reasons: {$ref: "#/components/schemas/Reasons"}
        withheld: {$ref: "#/components/schemas/Withheld"}
        with_history: {$ref: "#/components/schemas/WithHistory"}
        without_history: {$ref: "#/components/schemas/WithoutHistory"}
        damaged: {$ref: "#/components/schemas/Damaged"}
        damaged_repos: {type: integer}
        oversized_files: {type: integer}
        hint: {type: string, description: "The query names something that has no readable history."}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}

    By: {type: string, enum: [repo, org, language, ref, month]}
    GroupLimit: {type: integer, minimum: 1, maximum: 100000, default: 1000, description: The most groups to list.}
    Bound: {type: integer, format: int64, description: Given with an estimate. The true number lies between low and high 99 times in 100.}
    CountRequest:
      type: object
      required: [query]
      properties:
        query: {type: string}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        by: {$ref: "#/components/schemas/By"}
        limit: {$ref: "#/components/schemas/GroupLimit"}
        timeout_ms: {$ref: "#/components/schemas/Timeout"}
    Outline:
      type: object
      required: [symbols, language, commit, snapshot]
      properties:
        symbols: {type: array, items: {$ref: "#/components/schemas/Symbol"}}
        language: {type: string}
        commit: {type: string}
        snapshot: {type: string}
    Symbol:
      type: object
      required: [name, kind, parent, line, end_line]
      properties:
        name: {type: string}
        kind: {type: string, enum: [function, type, macro, constant, variable, alias, property]}
        parent: {type: string, description: "Its receiver, or the definition around it, or empty."}
        line: {type: integer}
        end_line: {type: integer}
    DefinitionList:
      type: object
      required: [name, definitions, sure, partial, partial_reasons, snapshot, shards, lag, stats]
      properties:
        name: {type: string, description: Empty if no name is at that place.}
        definitions: {type: array, maxItems: 20, items: {$ref: "#/components/schemas/Definition"}}
        sure: {type: boolean, description: Scopes and imports lead to one definition. Only Go can be sure. Otherwise the first is the best match.}
        oversized_files: {type: integer}
        damaged: {$ref: "#/components/schemas/Damaged"}
        damaged_repos: {type: integer, description: "How many are damaged, named or not."}
        partial: {type: boolean}
        partial_reasons: {$ref: "#/components/schemas/Reasons"}
        snapshot: {type: string}
        shards: {$ref: "#/components/schemas/Shards"}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}
        stats: {$ref: "#/components/schemas/Stats"}
    Definition:
      type: object
      required: [repo, commit, path, line, text]
      properties:
        repo: {type: string}
        ref: {type: string}
        commit: {type: string}
        path: {type: string}
        path_base64: {$ref: "#/components/schemas/Base64"}
        date: {type: string, format: date-time, description: "Only searches and exports give it."}
        mainline: {type: boolean, description: "Only searches and exports give it."}
        line: {type: integer}
        text: {type: string}
    CountResponse:
      type: object
      required: [files, exact, groups, partial, partial_reasons, snapshot, shards, lag, stats]
      properties:
        files: {type: integer, format: int64}
        exact: {type: boolean, description: "False if the numbers are estimates, or lack the files of missing shards."}
        low: {$ref: "#/components/schemas/Bound"}
        high: {$ref: "#/components/schemas/Bound"}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}, description: Largest first.}
        partial: {type: boolean}
        partial_reasons: {$ref: "#/components/schemas/Reasons"}
        oversized_files: {type: integer}
        damaged: {$ref: "#/components/schemas/Damaged"}
        damaged_repos: {type: integer, description: "How many are damaged, named or not."}
        withheld: {$ref: "#/components/schemas/Withheld"}
        with_history: {$ref: "#/components/schemas/WithHistory"}
        without_history: {$ref: "#/components/schemas/WithoutHistory"}
        hint: {type: string}
        suggestion: {$ref: "#/components/schemas/Suggestion"}
        snapshot: {type: string}
        shards: {$ref: "#/components/schemas/Shards"}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}
        stats: {$ref: "#/components/schemas/Stats"}
    Group:
      type: object
      required: [name, files]
      properties:
        name: {type: string, description: Empty for files of no known language.}
        commit: {type: string, description: In a count by ref.}
        files: {type: integer, format: int64}
        low: {$ref: "#/components/schemas/Bound"}
        high: {$ref: "#/components/schemas/Bound"}
        added: {type: integer, format: int64, description: "In a month, the matching lines that mainline commits added."}
        removed: {type: integer, format: int64}
        lines: {type: integer, format: int64, description: "How many matched at the month's end."}

    Tree:
      type: object
      required: [repo, commit, path, entries, truncated]
      properties:
        repo: {type: string}
        commit: {type: string}
        path: {type: string}
        entries: {type: array, items: {$ref: "#/components/schemas/TreeEntry"}}
        truncated: {type: boolean}
    TreeEntry:
      type: object
      required: [name, type]
      properties:
        name: {type: string}
        name_base64: {$ref: "#/components/schemas/Base64"}
        type: {type: string, enum: [file, folder]}
        blob: {$ref: "#/components/schemas/BlobID"}

    PushHeader:
      type: object
      required: [repo, commit, files]
      properties:
        drop_refs: {type: boolean, description: Deletes the repository's branches and tags in the same write.}
        keep_refs: {type: boolean, description: Keeps the repository's branches and tags although take_over changes its source.}
        evidence: {$ref: "#/components/schemas/Evidence"}
        unconfirmed: {type: boolean, description: "Stands for the evidence none, where no evidence is given."}
        repo: {type: string}
        branch: {type: string, description: "The default branch's name. Without it the name stays."}
        commit: {type: string}
        base: {type: string, description: "The last acknowledged commit, or empty for none. A full push may leave it out."}
        full: {type: boolean, description: The lines are the whole tree.}
        key: {type: string, description: "A random string. A token that can only push must give it again to repeat this push."}
        files: {type: integer, minimum: 0, description: The number of lines that follow.}
        date: {type: string, format: date-time, description: "That of each line which has none."}
        dates: {type: string, enum: [all, changed], description: "Vouches that the push gives every date, or every one that differs from the base's."}
        fast_forward: {type: boolean, description: "The commit that this replaces is an ancestor, by first parents. Any other new commit withholds the history."}
        may_repeat: {type: boolean, description: "For a history: side commits that it has already are passed over."}
        chain: {type: string, description: "For a history: the history_chain that was read. The push gets 409 if that has changed."}
        unfinished: {type: boolean, description: "A history's commits stop short of commit. It is withheld until a later push gets there."}
        source: {$ref: "#/components/schemas/Source"}
        origin: {$ref: "#/components/schemas/Origin"}
        take_over: {type: boolean, description: Replace a repository that has another source.}
        guess: {type: boolean, description: Refuse the push if the repository is public or has readers as it lands.}
        settings: {$ref: "#/components/schemas/FirstSettings"}
    FirstSettings:
      type: object
      description: The settings of the repository, which the push must then create. Only the admin may send them.
      properties:
        public: {type: boolean}
        readers: {$ref: "#/components/schemas/Readers"}
        stars: {type: integer, minimum: 0}
        fork: {type: boolean}
        archived: {type: boolean}
        web_url: {$ref: "#/components/schemas/WebURL"}
        history: {$ref: "#/components/schemas/History"}
    PushLine:
      type: object
      description: A path, its attributes if it has any, and exactly one of the other fields.
      anyOf: [{required: [path]}, {required: [path_base64]}, {required: [commit], not: {required: [repo]}}]
      properties:
        path: {type: string}
        path_base64: {$ref: "#/components/schemas/Base64"}
        date: {type: string, format: date-time, description: "When the content last changed. Without one, unchanged content keeps its date. Outside a full push, a line may have nothing else."}
        content: {type: string}
        content_base64: {$ref: "#/components/schemas/Base64"}
        blob: {$ref: "#/components/schemas/BlobID"}
        symlink: {type: boolean}
        oversized: {type: boolean}
        delete: {type: boolean}
        attributes: {$ref: "#/components/schemas/Attributes"}
        commit: {type: string, description: "Only in a push to a history, on a line with no path. Its patches follow."}
        parent: {type: string, description: "A mainline commit's first parent."}
        side: {type: boolean, description: "The next mainline commit merged this one."}
        merged: {type: boolean, description: "Each line of this merge's patch is in a patch that its side commits made to the file, so it is no new event."}
        except: {type: array, maxItems: 8, items: {type: array, minItems: 2, maxItems: 2, items: {type: integer}}, description: "With merged: the first and last numbers of lines that are the merge's own. Those of removed lines are negative."}
    Attributes:
      type: object
      description: >-
        Overrides Linguist's rules for this path in this repository. What is left out is left to the rules.
        A line without attributes takes away those that the path had.
      properties:
        vendored: {type: boolean}
        generated: {type: boolean}
        test: {type: boolean}
        language: {type: string, description: A name or an alias from Linguist. An unknown one is ignored.}
    PushResponse:
      type: object
      required: [repo, commit, searchable]
      properties: {repo: {type: string}, commit: {type: string}, searchable: {type: boolean}, history_commit: {type: string}, history_chain: {type: string}}
    BlobList:
      type: object
      required: [blobs]
      properties:
        blobs: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/BlobID"}}

    RepoSettings:
      type: object
      properties:
        <<: &settings
          public: {type: boolean}
          readers: {$ref: "#/components/schemas/Readers"}
          stars: {type: integer, minimum: 0}
          fork: {type: boolean}
          archived: {type: boolean}
          topics: {type: array, maxItems: 20, items: {type: string, pattern: "^[a-z0-9-]+$", maxLength: 255}, description: "What topic: selects by."}
          source: {$ref: "#/components/schemas/Source"}
          origin: {$ref: "#/components/schemas/Origin"}
          web_url: {$ref: "#/components/schemas/WebURL"}
          history: {$ref: "#/components/schemas/History"}
        drop_refs: {type: boolean, description: Deletes the repository's branches and tags in the same write.}
        keep_refs: {type: boolean, description: Keeps the repository's branches and tags although its source changes.}
    WebURL:
      type: string
      maxLength: 1024
      description: "The pattern of links to a repository's files on its code host, with {commit}, {path} and {line}. Empty for none."
    RepoPatch:
      type: object
      properties:
        <<: *settings
        drop_refs: {type: boolean, description: Deletes the repository's branches and tags in the same write.}
        keep_refs: {type: boolean, description: Keeps the repository's branches and tags although its source changes.}
        name: {type: string}
        check: {$ref: "#/components/schemas/SourceCheck"}
        unconfirmed: {type: boolean, description: "As in a push's header, for what is indexed already."}
        default_history: {$ref: "#/components/schemas/History"}
        confirm: {type: string, description: "The acknowledged commit. Readers may then have all that the repository holds. Another commit gets 412."}
    Repo:
      type: object
      description: Only the admin sees readers, source and version. A commit is empty where there is none.
      required: [name, public, acknowledged_commit, indexed_commit, lag_seconds]
      properties:
        <<: *settings
        name: {type: string}
        branch: {type: string, description: "The default branch's name, if a push has given it."}
        acknowledged_commit: {type: string}
        indexed_commit: {type: string}
        lag_seconds: {type: number}
        last_checked: {type: string, format: date-time, description: When a sync last found it in step with its source.}
        stale: {type: boolean, description: That is longer ago than the sync allows.}
        sync: {type: string, description: "The sync's name, for the admin."}
        source_confirmed: {type: boolean, description: "For the admin: a push with the admin token created it or took it over from this source."}
        sync_error: {type: string, description: "Its last failure, for the admin."}
        damaged: {type: boolean, description: "It has lost data, and is left out of all answers until a full push, which may be of the same commit."}
        needs_dates: {type: boolean, description: "No push has vouched for all its dates. It is shown to those who may push."}
        shared: {type: boolean, description: "It is public or has readers. This and the next five are shown to those who may push."}
        evidence: {$ref: "#/components/schemas/Evidence"}
        lost: {type: boolean, description: What vouched for the commit has since been found without it.}
        readers_wait: {type: boolean, description: "It is shared, and is withheld from its readers."}
        unconfirmed: {type: boolean, description: "It waits for a change with confirm, since no source will check it."}
        clone_origin: {$ref: "#/components/schemas/CloneOrigin"}
        history_commit: {type: string, description: "The history's last mainline commit, or empty. It is absent if the history is off or hidden from the caller."}
        default_history: {type: string, description: "For those who may push: the last --history that a follower has applied, or empty."}
        chosen_history: {$ref: "#/components/schemas/History"}
        history_chain: {type: string, description: "For those who may push: a hash of the history's mainline, or unchecked, or empty."}
        history_withheld: {type: boolean, description: The history needs a push.}
        version: {$ref: "#/components/schemas/Version"}
    RefList:
      type: object
      required: [branch, refs]
      properties:
        branch: {type: string, description: "The default branch's name, or empty if no push has given it."}
        refs: {type: array, items: {$ref: "#/components/schemas/Ref"}}
    Ref:
      type: object
      required: [name, ref, acknowledged_commit, indexed_commit, lag_seconds]
      properties:
        name: {type: string, description: "The long name, such as acme/api:refs/tags/v1."}
        ref: {type: string}
        acknowledged_commit: {type: string}
        indexed_commit: {type: string}
        lag_seconds: {type: number}
        damaged: {type: boolean}
        needs_dates: {type: boolean}
        evidence: {$ref: "#/components/schemas/Evidence"}
        lost: {type: boolean}
    Evidence:
      type: string
      enum: [none, path, own, origin, host, hook, trust, named, unchecked, earlier]
      description: What vouches for a commit. Only the server gives earlier.
    SourceCheck:
      type: object
      properties:
        findings: {type: array, maxItems: 257, items: {$ref: "#/components/schemas/Finding"}}
        clone_origin: {$ref: "#/components/schemas/CloneOrigin"}
    Finding:
      type: object
      required: [commit]
      description: A source's word on an acknowledged commit, with either evidence or lost. It is passed over if that commit has been replaced.
      properties:
        ref: {type: string, description: "A whole name, such as refs/tags/v1. Without it, the default branch."}
        commit: {type: string}
        evidence: {$ref: "#/components/schemas/Evidence"}
        lost: {type: boolean}
    CloneOrigin:
      type: object
      properties:
        id: {type: string, description: Stands for the id that the host of a clone's origin gives it.}
        closed: {type: boolean, description: "The origin refuses strangers. That turns a public repository private, unless it was recorded so already, or comes with unasked."}
        unasked: {type: boolean, description: "A stranger has had no answer since the repository was published, so closed tells of the time when it was."}
    Change:
      type: object
      required: [version]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        pending: {type: boolean, description: "The readers who were added still wait for an earlier push to be searchable, or for the repository to be confirmed."}
    Deletion:
      type: object
      required: [deleted]
      properties: {deleted: {type: string, description: "The name, as the request gave it."}}
    SyncReport:
      type: object
      properties:
        source: {type: string, description: "What is mirrored, for the admin to read."}
        stale_after_seconds: {type: number, default: 600}
        last_checked: {type: string, format: date-time, description: The oldest successful check among the sync's repositories that aren't in failing.}
        error: {type: string, maxLength: 400, description: A failure of the whole source.}
        failing: {type: array, maxItems: 500, items: {$ref: "#/components/schemas/SyncFailure"}}
        add: {type: array, items: {type: string}, description: "Repositories that are this sync's from now on. With remove, at most 500."}
        remove: {type: array, items: {type: string}}
    SyncFailure:
      type: object
      required: [repo]
      properties:
        repo: {type: string, description: It needn't exist.}
        last_checked: {type: string, format: date-time, description: "Its last successful check, if any is known."}
        error: {type: string, maxLength: 400}
    PassRequest:
      type: object
      properties:
        host: {type: string, description: "The code host's URL. If users sign in there, it must be the gateway's --sign-in-url."}
        linked: {type: boolean, description: Users are named by their subjects at the gateway's OIDC provider.}
        share: {type: string, description: "One of several syncs that divide the host, each with passes and a lease of its own."}
        ttl_seconds: {type: number, minimum: 30, maximum: 604800, default: 3600}
    Pass:
      type: object
      required: [pass]
      properties: {pass: {type: string, description: For the header Spur-Pass.}}
    Lease:
      type: object
      required: [host, issuer, pass, copied_at, ttl_seconds, seconds_left]
      properties:
        host: {type: string}
        issuer: {type: string, description: The provider whose users the permissions are for.}
        share: {type: string}
        pass: {type: string, description: The newest that has begun.}
        copied_at: {type: string, format: date-time, description: The beginning of the last pass that finished.}
        ttl_seconds: {type: number}
        seconds_left: {type: number, description: "At 0, the host's users get 503."}
    Permissions:
      type: object
      required: [copied]
      properties:
        copied: {type: boolean}
        lease: {$ref: "#/components/schemas/Lease"}
        shares: {type: array, items: {$ref: "#/components/schemas/Lease"}, description: "With these, lease is the one of which the most has passed."}
    Wait:
      type: object
      required: [for]
      properties:
        for: {type: string, enum: [origin, git_push, remote_name, checkout, named_push, confirmation, agreement, ""], description: What the pusher waits for. An empty text ends the wait.}
    SyncName:
      type: object
      required: [name]
      properties: {name: {type: string}}
    Sync:
      type: object
      required: [name, source, stale_after_seconds, last_report, repos, stale_repos, failing_repos, failing]
      properties:
        name: {type: string}
        source: {type: string}
        stale_after_seconds: {type: number}
        last_report: {type: string, format: date-time}
        last_checked: {type: string, format: date-time}
        error: {type: string}
        repos: {type: integer}
        stale_repos: {type: integer}
        failing_repos: {type: integer}
        failing: {type: array, items: {$ref: "#/components/schemas/SyncFailure"}}
    SyncList:
      type: object
      required: [syncs, cursor]
      properties:
        syncs: {type: array, items: {$ref: "#/components/schemas/Sync"}}
        cursor: {type: string, description: Empty on the last page.}
    FormerName:
      type: object
      required: [name, source, commit, deleted]
      properties:
        name: {type: string}
        source: {type: string, description: What it had when it lost the name.}
        origin: {$ref: "#/components/schemas/Origin"}
        commit: {type: string, description: Its acknowledged commit then.}
        deleted: {type: boolean}
        current_name: {type: string, description: "Absent after a deletion, and if the caller's token can't push there."}
    FormerNameList:
      type: object
      required: [names, cursor]
      properties:
        names: {type: array, items: {$ref: "#/components/schemas/FormerName"}}
        cursor: {type: string, description: Empty on the last page.}
    RepoList:
      type: object
      required: [repos, cursor]
      properties:
        repos: {type: array, items: {$ref: "#/components/schemas/Repo"}}
        cursor: {type: string, description: Empty on the last page.}

    Team:
      type: object
      properties: {members: {$ref: "#/components/schemas/Strings"}}
    TeamPatch:
      type: object
      properties: {add: {$ref: "#/components/schemas/Strings"}, remove: {$ref: "#/components/schemas/Strings"}}
    TeamState:
      type: object
      required: [name, members, version]
      properties:
        cursor: {type: string, description: "Present if over 200,000 members were left to list."}
        name: {type: string}
        members: {$ref: "#/components/schemas/Strings"}
        version: {$ref: "#/components/schemas/Version"}
    TokenRequest:
      type: object
      required: [user]
      properties:
        user: {type: string}
        ttl_seconds: {type: integer, minimum: 1, default: 3600}
        push: {type: array, minItems: 1, items: {type: string}, description: "Owners. The token pushes to their repositories, and reads no code."}
    TokenList:
      type: object
      required: [tokens]
      properties: {tokens: {type: array, items: {$ref: "#/components/schemas/TokenInfo"}}, cursor: {type: string}}
    TokenInfo:
      type: object
      required: [id, user, expires]
      properties:
        id: {type: string, description: "The token's SHA-256, in hex."}
        user: {type: string}
        expires: {type: string, format: date-time}
        push: {type: array, items: {type: string}}
        label: {type: string, description: It is set if the token's user made it.}
    ConsentRequest:
      type: object
      required: [query]
      properties: {query: {type: string, description: That of /oauth/authorize.}, allow: {type: boolean}}
    Consent:
      type: object
      required: [client, redirect, url]
      properties: {client: {type: string}, redirect: {type: string}, url: {type: string, description: "The redirect, with a code or a denial."}}
    OwnTokenRequest:
      type: object
      required: [label]
      properties: {label: {type: string}, days: {type: integer, minimum: 1, maximum: 90, default: 30}}
    TeamList:
      type: object
      required: [teams]
      properties: {teams: {type: array, items: {type: string}}, cursor: {type: string}}
    Token:
      type: object
      required: [token]
      properties: {token: {type: string}}
    RevokeRequest:
      type: object
      minProperties: 1
      maxProperties: 1
      properties: {token: {type: string}, id: {type: string}, user: {type: string}}
    Revocation:
      type: object
      required: [ended]
      properties: {ended: {type: integer, description: "How many tokens worked until now. It is 0 for a repeat, and for a mistyped user or id."}}
    Session:
      type: object
      required: [user, admin]
      properties:
        user: {type: string, description: Empty for the admin and for an anonymous caller.}
        admin: {type: boolean}
        push: {type: array, items: {type: string}, description: The owners of a token that can only push.}
        name: {type: string, description: What the provider called the user when they signed in. It is only for showing.}
        by_provider: {type: boolean, description: "The caller signed in there, and so can make tokens."}
        sign_in: {$ref: "#/components/schemas/SignInOffer"}
        sign_in_required: {type: boolean, description: Anonymous callers read nothing.}
    SignInOffer:
      type: object
      required: [provider, public_url]
      properties: {provider: {type: string}, public_url: {type: string}}
    SignInStart:
      type: object
      required: [url, pending]
      properties: {url: {type: string}, pending: {type: string, description: "It works once, within ten minutes."}}
    SignInRequest:
      type: object
      description: Either token, or all the rest.
      properties: {token: {type: string}, code: {type: string}, state: {type: string}, pending: {type: string}}

    Status:
      type: object
      required: [shards, repos, blobs, content_bytes, index_bytes, pending_pushes, lag, machines, log]
      properties:
        version: {type: string, description: That of the gateway that answered.}
        shards: {$ref: "#/components/schemas/ShardStatus"}
        zones: {type: array, items: {$ref: "#/components/schemas/Zone"}, description: Absent if no shard process has one.}
        repos: {type: integer}
        refs: {type: integer, description: Branches and tags beside the default branches.}
        ref_files: {type: integer, description: Their files.}
        blobs:
          type: integer
          description: Stored contents. Until a merge this includes dead ones, and a second copy of what two pushes brought at once.
        content_bytes: {type: integer, description: Their size.}
        index_bytes: {type: integer, description: All that one replica stores for it.}
        spread_blobs: {type: integer, description: "Contents with so many locations that these are divided among the shards. The empty file is one."}
        pending_pushes: {type: integer}
        lease: {$ref: "#/components/schemas/Lease"}
        damaged_repos: {type: integer}
        damaged: {$ref: "#/components/schemas/Damaged"}
        repairing: {type: integer, description: "The shards, and the catalog, whose copy in the object store is being written again."}
        reindexing: {type: boolean, description: "Shards are indexing the definitions in what an earlier release stored. The upgrade can't be finished until then. If it skipped a release, a shard may be missing until one of its replicas is done."}
        reindex_bytes: {type: integer, description: The content that they have yet to index.}
        replicas: {type: integer, description: How many each shard is to have.}
        moves_held: {type: boolean, description: A HoldRequest is in force.}
        restarting: {type: array, items: {type: string}, description: Its hosts.}
        outage: {type: boolean, description: Over half of the machines are down. Their replicas aren't rebuilt unless they are drained.}
        format: {type: integer, description: "The cluster's format, which finishing an upgrade raises."}
        upgrade: {$ref: "#/components/schemas/Upgrade"}
        last_backup: {type: string, format: date-time, description: "The moment that the newest backup holds, if there is one. A new backup shows within a minute."}
        backup_stale: {type: boolean, description: That moment is over 26 hours ago.}
        backup_follower: {$ref: "#/components/schemas/BackupFollower"}
        audit_failing: {type: boolean, description: "The gateway that answered couldn't write its last audit line, and so refuses reads."}
        lag: {$ref: "#/components/schemas/Lag"}
        stale: {$ref: "#/components/schemas/Stale"}
        syncs: {type: array, items: {$ref: "#/components/schemas/Sync"}, description: "The first 100 syncs that fail or have stale repositories, each with its first 5 failures."}
        machines: {type: array, items: {$ref: "#/components/schemas/Machine"}}
        slow_queries: {type: array, items: {$ref: "#/components/schemas/SlowQuery"}}
        log: {$ref: "#/components/schemas/LogStatus"}
        catalogs: {type: array, items: {type: string}, description: The addresses of those that are up and have caught up with the log.}
        etcd: {type: array, items: {$ref: "#/components/schemas/EtcdMember"}}
        next_etcd: {type: array, items: {$ref: "#/components/schemas/EtcdMember"}, description: "The etcd that some catalog was given to move the log to, until it has moved."}
        needed_hosts:
          type: array
          description: The hosts that must not be stopped now. Any one other may be.
          items: {$ref: "#/components/schemas/NeededHost"}
        batches:
          type: array
          description: All other hosts. Those of one batch, or any part of it, may be stopped together now.
          items: {type: array, items: {type: string}}
        processes: {type: array, items: {$ref: "#/components/schemas/Process"}, description: "Those that run, of every role."}
    BackupFollower:
      description: A backup that follows the cluster, or did in the last week.
      type: object
      required: [lag_seconds, behind]
      properties:
        lag_seconds: {type: integer, description: At least the age of the oldest write that it lacks.}
        behind: {type: boolean, description: That is over a minute.}
    Upgrade:
      type: object
      description: Present while some process runs a release with a later format than the cluster's.
      properties:
        format: {type: integer, description: What finishing would raise the cluster's format to.}
        waiting: {type: array, items: {$ref: "#/components/schemas/Process"}, description: The running processes that aren't known to have such a release.}
    Process:
      type: object
      properties:
        role: {type: string, enum: [etcd, catalog, gateway, shard]}
        name: {type: string, description: "A shard process's name, and any other's address."}
        version: {type: string, description: Empty if it has yet to be heard.}
        host: {type: string}
        started: {type: string, format: date-time, description: "By its own clock. Absent if it, or the catalog's leader, is of a release that doesn't tell."}
    FinishedUpgrade:
      type: object
      properties:
        format: {type: integer}
        raised: {type: boolean, description: False if there was nothing to finish.}
    MovedEtcd:
      type: object
      properties:
        etcd: {type: array, items: {type: string}, description: The addresses of the members that now hold the log.}
    EtcdMember:
      type: object
      properties:
        address: {type: string}
        state: {type: string, enum: [leader, follower, no_leader, down]}
    NeededHost:
      type: object
      properties: {host: {type: string}, reason: {type: string}}
    ShardStatus:
      type: object
      required: [total, serving, replicated, merging]
      properties:
        total: {type: integer}
        serving: {type: integer}
        target: {type: integer, description: How many the cluster is to have.}
        largest_bytes: {type: integer, description: The content of the largest.}
        advised: {type: integer, description: "The count to resize to, if the largest is near the limit."}
        split: {$ref: "#/components/schemas/Split"}
        replicated: {type: integer}
        merging: {type: integer}
        without_room: {type: integer, description: Shards that lack a replica which no machine has the free space to build or none in a zone that may have it.}
        postponed_changes: {type: integer, description: "Repositories and refs whose new settings hold, and whose new readers wait for room on the disks."}
    RoomWait:
      type: object
      description: Work that a shard process holds back until its disk has more free space.
      properties:
        work: {type: string, enum: [pushes, copies, splits, merges, upgrades]}
        bytes: {type: integer, description: About how much more it needs.}
    Machine:
      type: object
      description: A shard process.
      properties:
        unreachable: {type: boolean, description: "It reports, and its gateway can't call it."}
        waits_for_room: {type: array, items: {$ref: "#/components/schemas/RoomWait"}}
        set_aside_bytes: {type: integer, description: "What its folders in `set-aside` take, if its disk is short of room."}
        name: {type: string}
        machine: {type: string}
        address: {type: string}
        version: {type: string, description: Empty if it has been down since this catalog began to lead.}
        up: {type: boolean}
        draining: {type: boolean}
        zone: {type: string}
        weight: {type: number, description: What its part of the load is in proportion to.}
        shards: {type: integer}
        serving: {type: integer}
    Zone:
      type: object
      properties:
        name: {type: string, description: Empty for the shard processes that were given none.}
        processes: {type: integer}
        up: {type: integer}
        serves_alone: {type: integer, description: The shards that would be missing without the zone.}
    WeighRequest:
      type: object
      properties:
        dry_run: {type: boolean, description: Change nothing.}
        reset: {type: boolean, description: Forget all measurements.}
    Weights:
      type: object
      required: [machines]
      properties: {machines: {type: array, items: {$ref: "#/components/schemas/MachineWeight"}}}
    MachineWeight:
      type: object
      properties:
        machine: {type: string}
        cores: {type: number}
        speed: {type: number, description: "How quickly its cores search, where the median machine's are 1. It is 0 if that isn't known."}
        weight: {type: number, description: "The one that it was given, or else its cores at their speed."}
        given: {type: boolean}
    SlowQuery:
      type: object
      description: One of the slowest searches of the last 15 minutes on the gateway that answered.
      properties:
        query: {type: string}
        took_ms: {type: number}
        caller: {type: string, description: "`admin`, `user:NAME` or `address:IP`."}
        work: {$ref: "#/components/schemas/Work"}
    LogStatus:
      type: object
      properties:
        leader: {type: string}
        leader_version: {type: string}
        head: {type: integer}
        visible: {type: integer}
        snapshot_horizon: {type: integer}
        object_horizon: {type: integer}
    Shape:
      type: object
      minProperties: 1
      properties:
        shards: {type: integer, minimum: 1, maximum: 65536, description: "No fewer than there are, counting the splits that have begun."}
        replicas: {type: integer, minimum: 1, maximum: 3, description: No more than there are machines that aren't drained.}
    Split:
      type: object
      description: The progress towards more shards.
      properties:
        shards: {type: integer, description: Those that are being split just now.}
        done: {type: number, minimum: 0, maximum: 1}
        seconds_left: {type: integer, description: "At the pace so far, or 0 until there is one."}
        waits_for: {type: string, enum: [repair, replicas, room, requests, checkpoint, upgrade], description: Absent if it only needs time.}
    HoldRequest:
      type: object
      properties:
        seconds: {type: integer, minimum: 0, maximum: 86400, description: "From now, in place of any earlier hold. Zero ends it."}
        hosts: {type: array, items: {type: string}, description: "The batch that is out. A replica may then go if its shard keeps one outside it."}
    DrainRequest:
      type: object
      properties: {draining: {type: boolean, default: true}}
    VerifyRequest:
      type: object
      properties:
        in_parts: {type: boolean, description: "End the answer after a few seconds, with a cursor. All parts have the first one's snapshot. A cursor that waits for over 7 seconds may get 410."}
        cursor: {type: string}
    VerifyReport:
      type: object
      required: [snapshot, repos, files, shards, mismatches]
      properties:
        snapshot: {type: string}
        repos: {type: integer}
        files: {type: integer}
        shards: {$ref: "#/components/schemas/Shards"}
        damaged: {$ref: "#/components/schemas/Damaged"}
        bad_trees: {type: array, items: {type: string}, description: Repositories whose stored tree is absent or corrupt. Its repair has begun.}
        cursor: {type: string, description: Set if another part follows.}
        mismatches: {type: array, items: {$ref: "#/components/schemas/Mismatch"}}
    Mismatch:
      type: object
      properties: {repo: {type: string}, commit: {type: string}, stored_files: {type: integer}, indexed_files: {type: integer}}
