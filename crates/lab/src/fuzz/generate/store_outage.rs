//! Draws the case in which a starting shop must not trust the first hubs that answer.

use rand::RngExt;

use super::{Draw, Generator, add_line};

impl Generator {
    /// Some hubs miss a push. The shops acknowledge it, and restart with an old or empty disk while
    /// the store is down and, for a time, only those hubs answer.
    pub(super) fn add_store_outage(&mut self) {
        let cut_at_s = self.draw(1.0, 4.0);
        let restart_at_s = cut_at_s + self.draw(1.0, 3.0);
        let outage_s = self.draw(3.0, 8.0);
        add_line!(self, "[[fault]]\nkind = 'policy_push'\nversion = 4\nat_s = {}", cut_at_s + 0.1);
        add_line!(self, "[[fault]]\nkind = 'shop_restart'\nat_s = {restart_at_s}\nfor_s = 0.1");
        add_line!(self, "groups = ['group0']\ndisk = '{}'", self.choose(&["stale", "lost"]));
        // The hubs from this index on lag. The others keep the store's quorum until the restart.
        let first_lagging = self.rng.random_range(self.hub_count.div_ceil(2)..=self.hub_count);
        for index in 0..self.hub_count {
            let hub = format!("index:{index}");
            // One cut of all hubs would not separate them from each other.
            self.add_cut(&hub, "peers", restart_at_s, outage_s);
            if index >= first_lagging {
                self.add_cut(&hub, "peers", cut_at_s, restart_at_s + 0.1 - cut_at_s);
                // Otherwise a shop would hand it the version.
                self.add_cut(&hub, "shops", cut_at_s, restart_at_s + 0.1 - cut_at_s);
            } else {
                let for_s = self.draw(1.0, outage_s);
                self.add_cut(&hub, "shops", restart_at_s, for_s);
            }
        }
    }

    fn add_cut(&mut self, hub: &str, peer: &str, at_s: f64, for_s: f64) {
        add_line!(self, "[[fault]]\nkind = 'hub_cut'\nhub = '{hub}'\ndrop = ['{peer}']");
        add_line!(self, "direction = 'both'\nat_s = {at_s}\nfor_s = {for_s}");
    }
}
