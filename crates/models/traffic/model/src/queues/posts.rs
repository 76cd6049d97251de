//! Which of a tile's intersections have a part in [choice at forks](super::forks).

use tidewarp_model::LpSet;

use super::constants::{Approach, IncidentList, IncidentLists};
use super::stop_lines::{StopLine, main_stop_line};
use crate::{Edition, Network, Settings, WayLink};

/// One intersection's part. Its cells are a clock and the latest news for each of `ways`, and a watch for each of `watched`.
#[derive(Default)]
pub struct Post {
    pub ways: Vec<(WayLink, Approach)>,
    /// Its approaches that lie on a way.
    pub watched: Vec<WayLink>,
    /// Its exits by which a way goes on through it.
    pub crossing: Vec<WayLink>,
    /// Whether one of `ways` has lights. Its cells then end with a lull for each.
    pub has_lulls: bool,
}

/// Every vehicle asks for its intersection's, and most have none. So the answer lies in a list that stays in the cache.
#[derive(Default)]
pub struct Posts {
    /// By an intersection's index, or empty. Those with no post have a place beyond all others.
    places: Vec<u32>,
    posts: Vec<Post>,
}

impl Posts {
    pub fn of_tile<N: Network>(
        network: &N,
        settings: &Settings,
        lps: &LpSet,
        incident_lists: &mut IncidentLists,
    ) -> Self {
        let mut posts = Self::default();
        for way in network.ways(lps) {
            posts.places.resize(lps.len(), u32::MAX);
            if let Some(index) = lps.find(way.fork) {
                let StopLine { link, lights, incidents, .. } = main_stop_line(network, settings, &way.link);
                let post = posts.open(index);
                post.has_lulls |= !lights.is_none() && settings.edition >= Edition::Corrections;
                let incidents = IncidentList::intern(incidents, &lights, incident_lists);
                post.ways.push((way, Approach::new(&link, incidents, settings, network.sample())));
            }
            if let Some(index) = lps.find(way.link.to) {
                posts.open(index).watched.push(way);
            }
            let is_joined = way.junction_after.is_some()
                || (way.link.from != way.fork && settings.edition >= Edition::Corrections);
            if let Some(index) = lps.find(way.link.from).filter(|_| is_joined) {
                posts.open(index).crossing.push(way);
            }
        }
        posts
    }

    fn open(&mut self, index: usize) -> &mut Post {
        if self.get(index).is_none() {
            self.places[index] = self.posts.len() as u32;
            self.posts.push(Post::default());
        }
        &mut self.posts[self.places[index] as usize]
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<&Post> {
        self.posts.get(*self.places.get(index)? as usize)
    }

    pub fn bytes(&self) -> usize {
        let lists = |post: &Post| {
            size_of_val(&*post.ways) + size_of_val(&*post.watched) + size_of_val(&*post.crossing)
        };
        size_of_val(&*self.places) + size_of_val(&*self.posts) + self.posts.iter().map(lists).sum::<usize>()
    }
}

impl Post {
    pub fn cells(&self) -> usize {
        (2 + usize::from(self.has_lulls)) * self.ways.len() + self.watched.len()
    }
}
