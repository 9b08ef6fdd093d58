//! Pages of validators, groups and DKGs.

use dervanta_api::{MembershipSource, ReadResult};
use dervanta_membership::{GroupEntry, KeySetup, Membership, compute_departure_limit};
use dervanta_types::*;

use super::ProofService;

impl MembershipSource for ProofService {
    fn read_validators(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<ValidatorView>> {
        self.read_view_page(|membership| list_validators(membership, cursor, limit))
    }

    fn read_groups(
        &self,
        stage: Option<GroupStage>,
        cursor: u32,
        limit: usize,
    ) -> ReadResult<ViewPage<GroupView>> {
        self.read_view_page(|membership| list_groups(membership, stage, cursor, limit))
    }

    fn read_dkgs(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<DkgView>> {
        self.read_view_page(|membership| list_dkgs(membership, cursor, limit))
    }
}

impl ProofService {
    /// Adds the height of the page to the plain cursor of `list_views`.
    fn read_view_page<V>(
        &self,
        list_views: impl FnOnce(&Membership) -> ViewPage<V>,
    ) -> ReadResult<ViewPage<V>> {
        let state = self.head.read_visible_state()?;
        let mut page = list_views(&state.membership);
        page.next_cursor = page.next_cursor.map(|id| encode_view_cursor(page.height, id as u32));
        Ok(page)
    }
}

/// Returns at most `limit` validators, from the ID `cursor`.
fn list_validators(membership: &Membership, cursor: u32, limit: usize) -> ViewPage<ValidatorView> {
    let validators = membership.iter_validators().skip_while(|(id, _)| id.0 < cursor);
    let exit_wait_reasons = membership.list_exit_wait_reasons();
    let views = validators.filter_map(|(id, validator)| {
        Some(ValidatorView {
            validator: id,
            status: membership.get_validator_status(id)?,
            exit_wait_reason: exit_wait_reasons.get(&id).copied(),
            participation: membership.get_validator_participation(id)?,
            owner: validator.owner,
            address: validator.address.clone(),
            region: membership.get_declaration(id)?.region,
            identity_key: validator.identity_key,
            network_key: validator.network_key,
        })
    });
    build_page(membership, views, limit)
}

/// Returns at most `limit` groups in `stage` or in any stage, from the ID `cursor`.
fn list_groups(
    membership: &Membership,
    stage: Option<GroupStage>,
    cursor: u32,
    limit: usize,
) -> ViewPage<GroupView> {
    let terms = membership.get_group_terms().iter().map(|term| {
        let is_retired = term.retirement_height.is_some();
        let stage = if is_retired { GroupStage::Retired } else { GroupStage::Active };
        (term.key, stage, term.activation_height, term.retirement_height)
    });
    let qualified_groups = membership.get_qualified_groups().iter().map(|entry| {
        let activation_height = entry.get_status().activation_height;
        (entry.get_group().get_key(), GroupStage::Qualified, activation_height, None)
    });
    let mut groups: Vec<_> =
        terms.chain(qualified_groups).filter(|(key, ..)| key.group_id.0 >= cursor).collect();
    groups.retain(|group| stage.is_none_or(|stage| stage == group.1));
    groups.sort_by_key(|(key, ..)| key.group_id);
    let views = groups.into_iter().map(|(key, stage, activation_height, retirement_height)| {
        let GroupKey { group_id, public_key } = key;
        let roster = membership.get_group_entry(group_id).map(describe_roster);
        GroupView { group_id, stage, public_key, activation_height, retirement_height, roster }
    });
    build_page(membership, views, limit)
}

/// Returns at most `limit` DKGs, from the group ID `cursor`.
fn list_dkgs(membership: &Membership, cursor: u32, limit: usize) -> ViewPage<DkgView> {
    let setups = membership.get_key_setups().filter(|setup| setup.get_group_id().0 >= cursor);
    build_page(membership, setups.map(describe_dkg), limit)
}

fn describe_roster(entry: &GroupEntry) -> GroupRoster {
    let (members, status) = (&entry.get_group().members, entry.get_status());
    GroupRoster {
        expiry_height: status.expiry_height,
        departed_count: status.departed_count,
        exiting_count: status.exiting_count,
        departure_limit: compute_departure_limit(members.len()),
        members: members.clone(),
    }
}

fn describe_dkg(setup: &KeySetup) -> DkgView {
    let plan = setup.get_plan();
    DkgView {
        group_id: setup.get_group_id(),
        phase: setup.get_phase(),
        start_height: setup.get_start_height(),
        deal_deadline: setup.get_deal_deadline(),
        report_deadline: setup.get_report_deadline(),
        dealer_count: plan.get_dealer_indices().len(),
        dealing_count: setup.get_dealings().count(),
        required_dealing_count: plan.get_required_dealing_count(),
        member_count: plan.get_members().len(),
        report_count: setup.get_reporters().count_positions(),
        required_report_count: plan.get_required_report_count(),
    }
}

fn build_page<V: MembershipView>(
    membership: &Membership,
    mut views: impl Iterator<Item = V>,
    limit: usize,
) -> ViewPage<V> {
    let entries = views.by_ref().take(limit).collect();
    let next_cursor = views.next().map(|view| view.get_id().into());
    ViewPage { height: membership.get_height(), entries, next_cursor }
}
