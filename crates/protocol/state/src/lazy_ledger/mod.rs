//! The ledger of a state, whichever protocol version its tip has.

mod conversion;

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use dervanta_ledger::Ledger;
use dervanta_types::{Draw, DrawId};
use dervanta_version1 as version1;

use self::conversion::{migrate_draw, migrate_ledger};

/// Dereferences to the [`Ledger`].
///
/// Converting a ledger of version 1 takes linear time. It happens at the first access, so that
/// replaying blocks of that version does not pay for it.
#[derive(Clone)]
pub struct LazyLedger {
    ledger: OnceLock<Arc<Ledger>>,
    pub(crate) source: Option<Arc<version1::State>>,
}

impl From<Ledger> for LazyLedger {
    fn from(ledger: Ledger) -> Self {
        Self { ledger: Arc::new(ledger).into(), source: None }
    }
}

impl LazyLedger {
    pub(crate) fn from_version1(source: Arc<version1::State>) -> Self {
        Self { ledger: OnceLock::new(), source: Some(source) }
    }

    /// Converts only the draw `id`. Returns `None` unless the tip has version 1 and the draw exists.
    pub fn load_version1_draw(&self, id: DrawId) -> Option<Draw> {
        self.source.as_ref()?.ledger.get_draws().get(id.0 as usize).map(migrate_draw)
    }

    /// Returns whether an access takes constant time.
    pub fn is_loaded(&self) -> bool {
        self.ledger.get().is_some()
    }

    /// Returns the ledger as a pointer that can outlive the state.
    pub fn load_shared(&self) -> &Arc<Ledger> {
        let get_source = || self.source.as_ref().expect("ledger or source is set");
        self.ledger.get_or_init(|| Arc::new(migrate_ledger(get_source())))
    }
}

impl Deref for LazyLedger {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        self.load_shared()
    }
}

impl DerefMut for LazyLedger {
    fn deref_mut(&mut self) -> &mut Ledger {
        self.load_shared();
        self.source = None;
        Arc::make_mut(self.ledger.get_mut().expect("load_shared has set ledger"))
    }
}
