package cutwater

import (
	"context"
	"iter"
	"net/http"
)

// ReadOptions say which rows of a query are wanted. By default they reflect every acknowledged write.
type ReadOptions struct {
	// Args has a string or an integer for each parameter.
	Args map[string]any `json:"args,omitempty"`
	// Order names columns, with "-" before one that descends.
	Order []string `json:"order,omitempty"`
	// Limit is the most rows of a page.
	Limit int `json:"limit,omitempty"`
	// Page is the Next of the page before.
	Page string `json:"page,omitempty"`
	// AtLeast waits only for these positions, and Stale for nothing.
	AtLeast []Position `json:"-"`
	Stale   bool       `json:"stale,omitempty"`
}

// A Page has some rows of a query at one cut, in order.
type Page struct {
	Stamp
	Rows []Row
	// Next leads to the following rows, and is "" after the last.
	Next string
}

// Read gives a query's rows: all, or with a Limit one page.
func (c *Client) Read(ctx context.Context, query string, options ReadOptions) (Page, error) {
	atLeast, history := vector(options.AtLeast)
	body, err := encode(struct {
		ReadOptions
		AtLeast map[string]uint64 `json:"at_least,omitempty"`
		History string            `json:"history,omitempty"`
	}{options, atLeast, history})
	if err != nil {
		return Page{}, err
	}
	var page Page
	read := request{method: http.MethodPost, path: "queries/" + segment(query) + "/read", body: body}
	if err := c.call(ctx, read, &page); err != nil {
		return Page{}, err
	}
	return page, nil
}

// Pages gives each page of a Read, of 1,000 rows by default. A row that stays throughout is in exactly one.
// An error is the last item.
func (c *Client) Pages(ctx context.Context, query string, options ReadOptions) iter.Seq2[Page, error] {
	if options.Limit == 0 {
		options.Limit = 1000
	}
	return func(yield func(Page, error) bool) {
		for options := options; ; {
			page, err := c.Read(ctx, query, options)
			if options.Page = page.Next; !yield(page, err) || err != nil || page.Next == "" {
				return
			}
		}
	}
}
