from threading import Event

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
