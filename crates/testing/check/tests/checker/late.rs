//! Chunks that became final after their execution height.

use basalt_check::Promise::P2;
use serde_json::json;

use crate::fixture::assert_violations;

#[test]
fn reports_a_chunk_that_executed_before_its_predecessor_was_final() {
    assert_violations(&[P2], |fixture| {
        fixture.get_block(5)["chunks"][0]["delay_blocks"] = json!(1)
    });
}

#[test]
fn requires_the_committee_of_the_execution_height() {
    for (is_own_committee, expected) in [(true, crate::NONE), (false, &[P2])] {
        assert_violations(expected, |fixture| {
            let omitted = fixture.get_block(4)["chunks"].as_array_mut().unwrap().remove(0);
            let late = &mut fixture.get_block(5)["chunks"][0];
            late["delay_blocks"] = json!(1);
            for field in ["seats", "signers"].into_iter().filter(|_| is_own_committee) {
                late[field] = omitted[field].clone();
            }
        });
    }
}
