from threading import Event

from fedcausal.api import site_messages as messages
from fedcausal.site.service import agent
from fedcausal.site.service.offer_publisher import OfferPublisher


def test_site_that_is_too_busy_to_poll_sends_heartbeats(network, monkeypatch):
    is_released, publish_offer = Event(), OfferPublisher.publish_offer

    def wait_and_publish(publisher):
        is_released.wait()
        return publish_offer(publisher)

    monkeypatch.setattr(agent, "_HEARTBEAT_INTERVAL", 0.1)
    monkeypatch.setattr(OfferPublisher, "publish_offer", wait_and_publish)
    site, coordinator = network.create_site(), network.coordinator
    site.start()
    try:
        coordinator.wait_until(lambda: coordinator.heartbeat_count > 1)
        assert not coordinator.progress_counts
    finally:
        is_released.set()


def test_site_lengthens_its_poll_as_asked_up_to_the_limit(network, monkeypatch):
    site, coordinator, durations = network.create_site(), network.coordinator, []
    poll_work = coordinator._poll_work

    def ask_for_long_polls(poll):
        poll_work(poll)
        durations.append(poll.duration)
        return messages.encode_message(messages.WorkUpdate(poll_duration=3600.0))

    monkeypatch.setattr(coordinator, "_poll_work", ask_for_long_polls)
    site.start()
    coordinator.wait_until(lambda: messages.MAX_POLL_DURATION in durations)
    assert set(durations) == {messages.POLL_DURATION, messages.MAX_POLL_DURATION}
