# Some failures had no JSON body

A bad query or method got the framework's own refusal, in plain text or with no body.

Every failure now passes one place that gives it the usual body. The test is `every_failure_has_a_json_body`. Bytes that are not an HTTP request at all still get a bare status.
