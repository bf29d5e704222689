package bucket

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// maxDocumentBytes is far above a listing's page, which has 1,000 keys of up to 1 KB.
const maxDocumentBytes = 16 << 20

// strictTransport fails an answer that would pass for "there is nothing", unless it is S3's own document.
// The library takes any XML for a complete listing, and any 404 for a missing file.
type strictTransport struct{ http.RoundTripper }

func (t strictTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(r)
	switch {
	case err != nil:
	case answer.StatusCode == http.StatusNotFound && r.Method != http.MethodHead:
		err = checkDocument(answer, "Error")
	case answer.StatusCode == http.StatusOK && r.URL.Query().Has("list-type"):
		err = checkDocument(answer, "ListBucketResult")
	}
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// checkDocument fails unless a body is XML with the given root. It leaves the body to be read again.
func checkDocument(answer *http.Response, root string) error {
	body := answer.Body
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(body, maxDocumentBytes))
	if err != nil {
		return err
	}
	var document struct{ XMLName xml.Name }
	if xml.Unmarshal(text, &document) != nil || document.XMLName.Local != root {
		return fmt.Errorf("an answer with status %d is not S3's %s: %.100q", answer.StatusCode, root, text)
	}
	answer.Body = io.NopCloser(bytes.NewReader(text))
	return nil
}
