// The links between locations, for kernels without netem. Packets come from the TUN device `wan`, with 1 + 4 * FROM + TO as their DSCP.
// Each passes FROM's link outwards and TO's link inwards. A line on standard input sets a link, and is answered with every link's counts:
//     LOCATION INWARDS BYTES-A-SECOND DELAY JITTER LOSS QUEUE-SECONDS LARGEST-PACKET FAIR
// A fair link gives each busy connection a queue and an equal share, as Linux does on a machine's own port.
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>

struct Link { double rate, delay, jitter, loss, queue, largest, fair; long bytes, drops; std::map<uint32_t, double> busy; } links[4][2];
struct Packet { std::string data; int stage; };

double now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

int main() {
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    ifreq request{};
    strcpy(request.ifr_name, "wan");
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (tun < 0 || ioctl(tun, TUNSETIFF, &request)) return perror("tun"), 2;
    std::multimap<double, Packet> due;
    std::mt19937 dice;
    std::uniform_real_distribution<> luck;
    static char buffer[65536];
    for (;;) {
        double wait = due.empty() ? 0.5 : std::max(0.0002, due.begin()->first - now());
        timespec limit{long(wait), long((wait - long(wait)) * 1e9)};
        pollfd ready[] = {{tun, POLLIN, 0}, {0, POLLIN, 0}};
        ppoll(ready, 2, &limit, nullptr);
        if (ready[1].revents) {
            int at, inwards;
            Link l;
            if (!fgets(buffer, sizeof buffer, stdin)) return 0;
            if (sscanf(buffer, "%d %d %lf %lf %lf %lf %lf %lf %lf", &at, &inwards, &l.rate, &l.delay, &l.jitter, &l.loss, &l.queue, &l.largest, &l.fair) == 9) memcpy(&links[at][inwards].rate, &l, 7 * sizeof(double));
            for (auto& both : links) for (auto& one : both) printf("%ld %ld ", one.bytes, one.drops);
            puts("");
            fflush(stdout);
        }
        for (long size; (size = read(tun, buffer, sizeof buffer)) > 0;)
            if (buffer[0] >> 4 == 4 && buffer[1] & 0xfc) due.emplace(now(), Packet{{buffer, size_t(size)}, 0});
        while (!due.empty() && due.begin()->first <= now()) {
            auto node = due.extract(due.begin());
            auto& [data, stage] = node.mapped();
            if (stage == 2) {
                (void)!write(tun, data.data(), data.size());
                continue;
            }
            int way = ((uint8_t(data[1]) >> 2) - 1) % 16;
            Link& l = links[stage ? way % 4 : way / 4][stage];
            double time = node.key();
            uint32_t ports = 0;
            if (l.fair) memcpy(&ports, &data[20], 4);
            for (auto flow = l.busy.begin(); flow != l.busy.end();) flow = flow->second < time ? l.busy.erase(flow) : std::next(flow);
            double& free = l.busy[ports];
            if (luck(dice) < l.loss || (l.largest && data.size() > l.largest) || (l.rate && free - time > l.queue)) {
                l.drops++;
                continue;
            }
            if (l.rate) time = free = std::max(time, free) + data.size() * l.busy.size() / l.rate;
            l.bytes += data.size();
            node.key() = time + l.delay + l.jitter * luck(dice);
            stage++;
            due.insert(std::move(node));
        }
    }
}
