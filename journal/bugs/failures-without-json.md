# Some failures had no JSON body

A bad query or method got the framework's own refusal, in plain text or with no body.

Every failure now passes one place that gives it the usual body. The test is `every_failure_has_a_json_body`. Bytes that are not an HTTP request at all still get a bare status.

**Tried against it.** Some twenty requests with bad methods, paths, escapes, queries and chunks, two of them without the token, all got JSON, but for
`HEAD`. A head of 70 KB gets a bare 431 from the HTTP library before any of our code sees it, which the reference now says.
