//! Chooses between surveys of a random sample and of the assigned servers.

use crate::survey::Survey;

/// The assigned servers are always the same, and may be mostly faulty. Their survey thus chooses a
/// snapshot only while random samples have no majority for any.
#[derive(Default)]
pub(crate) struct SurveySchedule {
    was_last_random: bool,
    has_random_majority: bool,
    has_assigned_majority: bool,
}

impl SurveySchedule {
    /// Returns whether the next survey asks the assigned servers. A download needs them as sources
    /// before a flood starts.
    pub fn is_assigned_survey_due(&self, is_downloading: bool) -> bool {
        self.was_last_random && (is_downloading || !self.has_random_majority)
    }

    /// Records a complete `survey`, and returns whether it may start or replace a download.
    pub fn record_survey(&mut self, survey: &Survey) -> bool {
        let has_majority = survey.has_majority_offer();
        self.was_last_random = !survey.is_assigned;
        if survey.is_assigned {
            self.has_assigned_majority = has_majority;
            has_majority && !self.has_random_majority
        } else {
            // In a flood, only the faulty peers of a random sample answer.
            self.has_random_majority = has_majority;
            has_majority || !std::mem::take(&mut self.has_assigned_majority)
        }
    }
}
