//! Draining a machine. Only its own agent can answer for it, so these are for [`Agents`] that name just that one.

use reqwest::Method;
use tidewarp_api::LONGEST_DRAIN_REQUEST;

use crate::agents::Question;
use crate::{Agents, Error};

impl Agents {
    /// Returns once the machine can be switched off. It waits for as long as the agent answers.
    pub async fn drain(&self) -> Result<(), Error> {
        let question = Question { needs: LONGEST_DRAIN_REQUEST, ..self.about_drain(Method::POST) };
        loop {
            match self.ask(&question, self.patience()).await {
                Err(Error::Unanswered(_)) if self.glance("/agent").await.is_ok() => {}
                answer => return answer.map(drop),
            }
        }
    }

    pub async fn undrain(&self) -> Result<(), Error> {
        self.ask(&self.about_drain(Method::DELETE), self.patience()).await.map(drop)
    }

    fn about_drain(&self, method: Method) -> Question<'static> {
        assert_eq!(self.known().len(), 1, "any other agent would drain its own machine");
        Question { method, ..Question::get("/drain".into()) }
    }
}
