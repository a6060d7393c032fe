# WebDAV: the library, or sixty lines

Grid tools stat and list with PROPFIND. The rule here is to write nothing that a well-kept library does, so the first version gave
`golang.org/x/net/webdav` a file system made of one gathered listing, about 110 lines of adapter.

curl was content. davix 0.8.4 and gfal2 2.21.3 could list nothing: 400. davix asks for its properties with
`<D:resourcetype><D:collection/></D:resourcetype>`, and the library refuses a property name that has content. The way around was to drop
the request's body before the library saw it, which left the library only the printing of a fixed document.

`internal/keeper/propfind.go` prints that document with `encoding/xml`, in about half the adapter's lines. It parses nothing, so there is
nothing to fuzz. The price: it answers with all four properties whichever were asked for, and never says that one is unknown, as RFC 4918
would have it. Only curl, davix and gfal2 were tried.

The real clients found a second thing. When a PROPFIND fails, gfal2 tries a HEAD and reports that answer. A stream that does not exist
came out as "permission refused" (405), so collections answer HEAD too.
