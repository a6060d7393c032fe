// Package docs puts these documents into the binary, so that the dashboard can link to its runbook with no network but the keeper.
package docs

import "embed"

// Pages are the documents, in Markdown.
//
//go:embed *.md
var Pages embed.FS
