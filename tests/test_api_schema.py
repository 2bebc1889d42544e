"""Checks the responses to generated valid and invalid requests against /openapi.json."""

import schemathesis
from hypothesis import HealthCheck, given, settings
from schemathesis.specs.openapi import checks

# The other checks assume that a schema-valid request succeeds, but no schema can express
# signatures, check digits or the range of finalized heights.
CONFORMANCE_CHECKS = [
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
]


def limit_waiting(case):
    """Replace well-formed values for which the node would wait several seconds."""
    for parameters in (case.query, case.path_parameters):
        for name in ("min_height", "height", "timeout_ms"):
            value = str(parameters.get(name))
            if value.isdecimal() and 1 < int(value) < 2**64:
                parameters[name] = 1
    for parameter in case.operation.query:
        if parameter.name in ("min_height", "timeout_ms"):
            case.query.setdefault(parameter.name, 1)


def check_operation(operation):
    valid_cases = operation.as_strategy(generation_mode=schemathesis.GenerationMode.POSITIVE)
    invalid_cases = operation.as_strategy(generation_mode=schemathesis.GenerationMode.NEGATIVE)
    has_input = len(operation.query) + len(operation.path_parameters) > 0

    @given(case=valid_cases | invalid_cases if has_input else valid_cases)
    @settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
    def check_response(case):
        limit_waiting(case)
        response = case.call_and_validate(checks=CONFORMANCE_CHECKS)
        assert response.status_code != 500, response.text
        if response.status_code >= 400:
            problem = response.json()
            assert problem["status"] == response.status_code
            assert problem["retryable"] == ("retry-after" in response.headers)

    check_response()


def test_responses_conform_to_the_description(localnet, subtests):
    schema = schemathesis.openapi.from_url(f"{localnet.api_urls[0]}/openapi.json")
    schema.validate()
    # An event stream does not end, so the Rust tests cover that route.
    operations = [result.ok() for result in schema.exclude(path="/v1/events").get_all_operations()]
    assert "POST /v1/transactions" in [operation.label for operation in operations]
    for operation in operations:
        with subtests.test(operation.label):
            check_operation(operation)
